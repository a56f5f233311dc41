# RA6: a follower that keeps stalling, and cars that keep parking, free a liar for good

Found by a tester of 0.6.0.

**How it showed.** No flag came in 40 s, and the liar kept its weight.

**Cause.** Each stall may be a cut, so each car that parks is a missing witness for 10 s. At 20 m/s, two of them were always within reach.

**Fix.** RA1's bound on how far they can have come gets the liar flagged.

**What failed.** Taking the weight of any vehicle whose run only doubt keeps from convicting. It is committed and undone. In a cut, the honest minority lost its weight too, and beside a stopped region two hiders then got a real person refuted.
It would need a vote that counts a head and has no weight, in neighbours' views too.

**Not done.** Forgetting the silent whenever the follower answers again would convict an honest minority in a cut that comes and goes.

**Test.** `ThoseThatStoodStillTakeTimeToComeNear` in tests/region/doubt_test.cpp.

## The second attempt

**The cause.** The lulls between a member's stalls now add up for each silent vehicle, if each is 400 ms longer than its interval. After 2.15 s of them it is no longer missing, as after a single fault. A cut with shorter lulls forgets nobody.

**Weight.** A run that would convict if its waiting time counted gives its vehicle `null` trust. Its report is kept as a last word, as a late neighbour's is, which counts a head and has no weight. A mark in the view tells the neighbours.
0.6.0 reads that mark as an interval of a second, and counts no head, so during a rolling upgrade an old neighbour may refute what such a vehicle alone lists.

**The flag.** Such a run is then pending. If only a silent neighbour was waited for, and it returns with no view lost, the run convicts, though the lie may be over. Doing so for vehicles that never report again was [undone](DE1-the-end-of-a-fault-flags-an-honest-vehicle.md).

**Cost.** An honest vehicle whose seconders are cut off, before two hiders, has no weight until the cut heals. An inventor before two witnesses sends the same reports. Two live tests asked that it keep its weight, and now ask that it is never down-weighted.

**Left.** What is pending is not stored, so after a takeover or a handoff only a lie that goes on is flagged.

**Tests.** `ParkingTest`, `ALieInACutIsFlaggedAfterItOnlyIfTheNeighbourHadNobodyThere` and `WhatOneListsThatDoubtHasLeftWithNoWeightIsNotRefutedNextDoor` in tests/region/doubt_test.cpp.
