# GH5: more real people in a crowd are unverified

Found by a tester of the hearings. It is new with the fix of EH2, in bb9f3c8.

**The promise.** None is broken outright, since unverified is the safe side. But EH2's journal names no cost, and a driver may give less heed to what is unverified.

**How it showed.** There is no fault. In 30 s of a junction, 6% fewer pedestrians are verified. The table counts them over all scenes.

| | verified | unverified |
| --- | --- | --- |
| 7015ad8, live | 138,395 | 21,306 |
| f2cdb02, live | 129,675 | 31,326 |
| 9288811, in `replay` | 138,680 | 21,124 |
| bb9f3c8, in `replay` | 130,093 | 31,251 |
| the same, with the old test in `matters` | 138,684 | 22,649 |

Live runs with restarts differ by as much. About 9,000 more unverified objects are within 1 m of a real one. Unverified people with five or more witnesses and an existence over 0.8 rise from 1,232 to 7,619.

**Cause.** `matters` now has everybody vote on a person until those that see it lead by five. Probably, in a crowd, many vehicles that can't quite see a person then cast weak misses, which keep the lead under five and the vote open.

**To repeat.** `simulate --scenario scenarios/intersection.toml --duration 30 --set traffic.connected=110 --set traffic.unconnected=100 --seed 3`, then `drive` or `replay`, and count the scenes' pedestrians by status.

**Fix.** Against a person or a car that five see, and that the vehicle had not been listing, only a clear view casts a vote. In that `replay`, unverified pedestrians fall from 31,536 to 21,366, and five to eight liars still verify no phantom.

**Test.** `HearingTest.ManyPoorViewsDoNotOutvoteFiveThatSeeAPerson` in tests/region/hearing_test.cpp.
