# RH9: a change of leader frees a thinned sender that moves a car

Found by an independent tester of the core. It breaks D23 and T5.

**How it showed.** A thinned sender 43 m off moves a parked car by 3 m, and is flagged in 3 s. If the leader changes between its last true listing and its first false one, it keeps its weight for all of 17 s, though scenes refute its car throughout.
So does any sender 31 m off or more that tells that lie from its first report, with no fault. A move of 4 m is caught.

**Cause,** from reading. At that range 3 m convicts only as a jump, and `has_jumped_since_it_was_due` needs this leader to have seen the true listing. A sighting that three witnesses steadily refute, beside a car that it steadily lacks, never adds up.

**With a takeover,** a trace showed another cause. The dossier's last list did have the true car. But as that list aged, the false sighting came to be within a swerve of that place and took it, so the real car seemed never to have been listed.
A sighting that most witnesses deny now takes only a place that it is at. A jump may also be twice as old while the judge lacks the earlier lists, since its miss shows that much later.
`test_a_thinned_sender_is_flagged_only_if_it_lies_whenever_its_leader_changes` has the takeover at five moments.

**Open.** The lie that is told from the first report, for which the last test of tests/live/test_open_forgetful_leaders.py is expected to fail. The liar also keeps its weight if its leader changes every second.
