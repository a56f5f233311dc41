# `check` drops what travels apart from a scene

**How it showed.** On a log file, `check` gave `unknown` as the cause of every null trust. It also never looked at the log's ground, so `false_ground` could not be found, and no object was scored against clear ground.

**Cause.** The log is sorted through temporary files, in the binary form of a record. That form leaves out the causes, the ground and `borne_out`, which only some readers are sent. `fleet` and `evaluate` don't sort, so their figures were right.

**Fix.** The sort writes those after each scene.

**Tests.** `SortedLog.KeepsAScenesCausesItsGroundAndWhatIsBorneOut` failed before. The town's test of clear ground had passed on 0 objects of 0, and now demands 10,000.
