# KJ5: an outage frees the hider of a car in a long queue

Found by a tester of the judge's last fixes. It is new with the fix of [GH4](GH4-an-outage-flags-a-queue-that-pulls-away.md), from reading, and a regression.

**The promise.** A vehicle that steadily hides an object is caught within 3 s, and no fault leaves a liar more trust than it would have had.

**How it showed.** Eleven cars stand in a queue, 6.5 m apart. All three nodes are killed, and started 1.2 or 2 s later. Meanwhile a vehicle stops listing the nearest car, which four witnesses see.
It kept 0.9 for all 17 s of the lie, in four runs of four. With seven cars it is flagged 3.8 or 4.9 s after the lie begins, and on 0.4.0 with eleven after 3.6 or 4.4 s.
In `replay` it is flagged in 2.5 s with no outage, and never if it is silent for 3 s itself.

**Cause,** from reading. `LastList::note` keeps only places within 56 m, but `Reckoning` seats every listed object, however far. The first car beyond 56 m has no place of its own. It takes its neighbour's, the largest matching moves each car
one place up the queue, and the hidden car's place is filled. So the miss is no vanishing. Any object that is first listed after the outage should do the same. An object that was too far off to be noted should take no seat.

**To repeat.** The hider is at (0, 0), witnesses at (-15, -8), (20, -26), (8, -28) and (-6, -26), and the queue runs east from (4, -14). All list all. Kill the nodes at 7.5 s, and hide the first car from 8 s.

**Fix.** The last list keeps far objects too, so each has a place of its own. Denying them a seat was rejected on reading: one that had been noted at the edge would leave its place free, and an honest vehicle's unlisted neighbour could take it.

**Cost.** A dossier stores two more bytes for each listed object beyond 56 m.

**Test.** `LongOutage.FreesNoHiderInAQueueThatRunsOutOfTheJudgedRange` in tests/fusion/last_list_test.cpp, which failed without the fix. The tester's script passes on three nodes.
