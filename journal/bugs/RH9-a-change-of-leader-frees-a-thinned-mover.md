# RH9: a change of leader frees a thinned sender that moves a car

Found by an independent tester of the core. It breaks D23 and T5.

**How it showed.** A thinned sender 43 m off moves a parked car by 3 m, and is flagged in 3 s. If the leader changes between its last true listing and its first false one, it keeps its weight for all of 17 s, though scenes refute its car throughout.
So does any sender 31 m off or more that tells that lie from its first report, with no fault. A move of 4 m is caught.

**Cause,** from reading. At that range 3 m convicts only as a jump, and `has_jumped_since_it_was_due` needs this leader to have seen the true listing. A sighting that three witnesses steadily refute, beside a car that it steadily lacks, never adds up.

**Open.** The last test of tests/live/test_open_forgetful_leaders.py is expected to fail. It stages the lie from the first report, since the takeover must fall within one second.
