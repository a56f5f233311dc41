# GH4: an outage gets an honest car flagged in a queue that pulls away

Found by a tester of the hearings. It is what the fix of [EV9](EV9-a-takeover-flags-a-car-in-a-queue.md) leaves.

**The promise.** No fault gets an honest vehicle flagged or down-weighted.

**How it showed.** EV9's queue pulls away at 2.5 m/s², and all three nodes are killed as it starts, and started 1.2 s later. The honest vehicle is flagged for an altered car 3.8 s after the kill.
That was so in the same three of six layouts in both runs: with A 5 m to the side of B, and with A 3.2 m off if it first came into view in the outage.
Nobody was flagged with no fault, with only the leader killed, with a restart after 0.5 s, at up to 2 m/s², at a steady speed or in braking. On 7015ad8 all 54 layouts were flagged.

**Cause,** from reading. It is that of [GH3](GH3-an-outage-frees-the-hider-of-a-car-that-pulls-away.md). `LastList::has` takes both cars back along their present velocity, which is about 5 m too far.
B, which was never listed, then lies on the car in front of the vehicle, and seems to have vanished. A lies on nothing, and seems new. A wider gate would take more unlisted cars for their neighbours.

**To repeat.** Use EV9's scene with A at (12, 5). Let everything speed up eastwards for 3 s, from 10 s into the recording. Play it with `drive`, kill the nodes then, and read the flags.

**Fix.** A miss is a vanishing only if a place is left over once every listed object has taken its own, so the car in front accounts for the place on which B falls.
Giving each object its nearest place still flagged two or three layouts, so `Reckoning` finds a largest matching. That flagged twelve, until GT4's fix stopped adding a second place for each object that had left its course.

**Test.** `LongOutage.TakesNoCarInAMovingQueueForTheOneBehindIt` in tests/fusion/last_list_test.cpp, which failed without the fix.

In one live run of the 54 layouts after that, none was flagged for an altered car. One, which brakes at 3 m/s² as A comes into view, was flagged for a phantom. The machine was fully loaded, and that was not traced.
