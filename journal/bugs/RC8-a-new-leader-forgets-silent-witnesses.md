# RC8: a new leader forgets the witnesses whose radio is out

Found by a tester of 0.7.0. It breaks promises 2 and 3 (F1, B4, T5, T38 and T39). It is NA2 with a takeover.

**How it showed.** All send whole lists at 10 Hz. Three invent a truck, and five deny it for a second, until their radio is out for 8 s. Two seconds into that, the leader is killed or gets SIGTERM.
The phantom was then verified in fresh, unmarked scenes until the radio was back, and the liars' trust rose from 0.6 to 0.8 or 0.9. They were not flagged when the witnesses returned.
With no takeover it stays unverified, trust stays down, and the flags come at once. It was verified in 5 of 5 runs, two of them with a lie that began in the outage.

**Cause,** from reading. `Region::expect_members` expects only those that were judged within 1.4 s of the newest, and `Coverage::to_hand_on` saves only the absentees of a node's fault.
The silent and their last words are not saved.

**Test.** `test_a_restart_during_a_radios_outage_verifies_no_phantom` in tests/live/test_failing_radios.py.

**Fix.** The silent are saved with the tracks. The next leader's scenes take each to deny anything near it, and nobody there earns trust, until it reports or has been silent for 10 s. One whose last word kept a question open is missing for the judge too.

**Cost.** For up to 10 s after a takeover, an object is unverified if as many have just parked near it as see it.
