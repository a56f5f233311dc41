# PR1: two takeovers in a row give one id to two objects

Found by a tester of the clients' record, on 23a4ab52.

**The promise.** An object's `id` is "a lasting name" (docs/client.md), and lasts from frame to frame (S17). The documents do not say in so many words that an id is never used again.

**How it showed.** Five nodes serve one region. The leader is killed, and so is its successor, as soon as a vehicle has a scene from it. The third leader gives the ids that the second had just given to other objects.
In fresh scenes that are not degraded, one id then names two cyclists that are up to 720 m apart, within 0.1 s. Two to six ids were used twice, in 3 tries of 12.
It first showed in a campaign of mixed faults on three nodes, where a leader lasted 44 ms and a cyclist's id went to a car.
Only objects that are new in that round are affected. No flag or trust was seen to be wrong.

**Control.** If the successor is killed a second later, no id was used twice in six tries.

**Cause,** from reading the code. `IdSource::resume_after` (tracker/tracks.cpp) skips 4,096 ids past the saved counter, but a new leader shows ids before a round has saved the counter that it skipped to.
If it ends first, the next leader skips from the same saved counter to the same place. Saving the new counter before serving, or skipping further for each epoch since the save, should mend it.

**To repeat.** Park eight vehicles along a road, each of which lists a new cyclist in every report. Kill the leader, and kill the next as soon as a frame of its epoch is read. Compare each id's places in the scenes of the two new epochs.

**Open.** It was found too late for a fix to be tried and tested.

**Test.** `ObjectIds.AreNotGivenAgainAfterTwoTakeoversInOneRound` in tests/fusion/object_ids_test.cpp is expected to fail.
