# G6: a power cut to a quorum loses beliefs that scenes have shown

Known since 0.4.0, whose documents allowed it.

**How it showed.** Every node was killed, and the files that are never synced were removed. The truck's existence fell back to the prior, and up to 2 s of evidence was gone.

**Cause.** Tracks and recent evidence were committed once a quorum had them in the kernel's cache, to spare the disks.

**Fix.** The store logs and syncs every write, and the working files are gone. Those of format 3 are read into the log once. Syncing only when a shown belief
changes would save little, since in traffic one changes in every round, and a belief is of no use without its track's latest position.

**Cost.** `bench/live.py`, with 500 vehicles in the pilot's city on 15 nodes for 20 s, once each, on a busy 32-core machine:

| | before | after |
| --- | --- | --- |
| a node's mean writes, GB a day | 8 | 113 |
| the busiest node's | 24 | 295 |
| CPU a report, µs | 271 | 323 |
| p99 from report to scene, ms | 23 | 22 |

No sync is on a report's path, but one is now in every round's commit.

**What is left.** A track is dropped after an outage of over 2 s, however it was stored, since it may by then be another object. Most power cuts are longer, so
what this saves in them is the evidence about vehicles.

**Tests.** `KeepsEachRoundOfWorkingStateInItsSyncedLog` and `ARoundOfWorkingStateIsNotDoneUntilItIsSynced` in `tests/node`. In the fault simulator, every write
takes a sync's time, and a power cut no longer excuses a lost belief.

**Slow disks.** This fix made them mark scenes and stop catches, which [BC1](BC1-slow-disks-mark-scenes.md) mended. The example alert on slow syncs fires above 40 ms, where it used to wait for 60.
