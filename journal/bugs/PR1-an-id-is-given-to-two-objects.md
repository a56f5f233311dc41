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

**Fix.** Saved tracks name the epoch that saved them, and a leader skips 4,096 ids for each epoch since. A takeover commits its epoch before it shows a scene, so the skipped counter is committed with it.

| option | verdict |
| --- | --- |
| commit a round with the new counter before the first scene | Not built. Every failover would take one more sync |
| put the counter into the takeover's own commit | Not built. The register would have to know of tracks |
| **derive it from the epoch** | Chosen. It costs one number in each save |

A vouch leaps 1,000 epochs, which in a city of 1,000 regions would carry the count all the way round. So the epochs are counted modulo 64.

**Left.** A region also counts on from its neighbours' ids. If a neighbour's takeover makes it jump by just as much as its successor will skip, and its leader dies in that very round, ids may still repeat. That is from reading, and has no test.

**Tests.** `ObjectIds` in tests/region/object_ids_test.cpp, and tests/live/test_object_ids.py, which fails on 0.5.0.

## A neighbour's takeover

What was left did show, and needs no coincidence: the neighbour's count may have jumped long before, and be heard only with its next new object. A leader then gave ids from there on, died before saving that, and its successor gave the same.
A count that is more than half a takeover's skip beyond the last one saved is now saved first, and followed once that is committed. For that one round, new objects get ids that look older than the neighbour's.
Jumping past the successor's first ids instead was not built, since it would reach them later. `ObjectIds.NorIfItsNeighbourHasJustChangedLeader` failed before.
