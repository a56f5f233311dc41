# NJ1: vehicles of one group that share an error of position are flagged

Found by a tester of the judge's last fixes. It is new with the fix of [KV7](KV7-two-displaced-vehicles-down-weight-the-rest.md).

**Promise.** A report that misfits as a whole costs its weight, and is not judged (T27). Honest vehicles are not flagged (B10).

**How it showed.** Seven vehicles list each other, six cars and three people. Four are of one group, and their positions jump by 8 m together, as when a depot's correction service fails.
All four are flagged for phantoms after 2.9 s, and some of the flags are held, in two runs on three nodes. In `replay` it is so at 4 m, for a drift of 6 m in 3 s, and for five of nine.

**Controls.** Nobody is flagged by the program from before the fix, or if each has a group of its own.

**Cause,** from reading. `is_of_the_majority` in src/service/trust/bearings.cpp counts `reporters`, which includes the vehicle's own group. So the four are not lost, and are judged.
The judge leaves their group out, so nobody seconds their sightings, and `may_be_shifted` is never asked. The majority should be one of groups.

**To repeat.** Use GJ5's scene with seven cars on a ring of 25 m. Give the first four one `group`, and add 8 m to their positions from 5 s.

**Fix.** The majority is counted in groups, and the vehicle's own counts once.

**Test.** `test_four_of_one_group_that_share_an_error_are_not_flagged` in tests/live/test_drifts_and_old_phantoms.py, which failed at 8 m without the fix. The tester's script passes.
