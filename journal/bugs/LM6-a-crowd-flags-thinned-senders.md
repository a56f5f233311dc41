# LM6: a crowd gets honest thinned senders flagged

Found by a tester of 0.7.0.

**How it shows.** Three honest cars with thinned lists stand beside 440 people. Within 8 s some are flagged for hiding a truck that they list on time, and on 0.7.0 those flags came to be held. With 360 people nobody is accused.

**Cause, as read.** `add_standing_sightings` in intake/thinning.cpp drops the farthest sightings beyond `kMaxClaims`, and the judge takes them for omitted.

**Not fixed.**

**Test.** `test_thinned_senders_beside_a_crowd_are_not_accused` in tests/live/test_open_full_tables.py, which is expected to fail. Its control passes.
