# NT3: `publish --city` refuses a stopped cluster if one node has lost its folder

Found by a tester of the operator's tools. It is a small regression from [KT1](KT1-new-roads-pass-when-no-node-answers.md)'s fix, and errs on the safe side.

**Promise.** A map with other roads is taken if "all the nodes are on this machine and stopped" (docs/runbook.md).

**How it showed.** One of four nodes is drained, all are stopped, and the drained one's folder is removed. `publish --city` exits with 2, and says that only 0 of 6 regions are served. It works once the other three are started.

**Control.** With the folder in place, or with the program from before the fix, the map is published.

**Cause.** `Publication::require_all_served` in src/tools/admin/publication.cpp wants every listed node's folder, even that of a node which holds no replica. It can't tell a lost folder from one that was moved and is in use.

**To repeat.** Run `up` with four nodes, `nodes drain n3` and `down`. Remove `nodes/n3`, and publish a map with one more road.

**Fix.** Passing over drained nodes would not be safe, since one holds its replicas until they have moved. But a node of this machine whose port refuses the call is not running, wherever its folder is. A drained one then counts as stopped.

**Tests.** `tests/live/test_stopped_maps.py`. Its first failed without the fix, and its second has the folder moved while the node is paused.
