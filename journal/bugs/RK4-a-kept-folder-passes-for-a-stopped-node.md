# RK4: a silent node on another machine counts as stopped if its folder is still in the directory

Found by a tester of the fixes.

**Promise.** A change is published only while most nodes answer, or are stopped with their folders in the directory. A command
exits with 1 if nodes are running and none took its file. The directory keeps its old key until the nodes know the new one (TO7).

**How it showed.** The nodes' folders are copied to their machines and not removed, as `init` and `nodes add` suggest, or they come
back with a backup. While no node can be reached, `trial` exits with 0 and says that they "get it from their peers". `operators add
maria --out DIR` exits with 0 too, and overwrites the directory's key. Once the nodes answer again they refuse that key, so `status`
and `revoke` exit with 2 and the directory with `authority.key` is locked out. It showed in every run.

**Control.** With the folders removed, both commands are refused, and the directory keeps working.

**0.4.0** has it too.

**Cause.** `Publication::gather_newest` (src/tools/admin/publication.cpp) takes a folder's word for a node on another machine
whenever no node answers. `stranded` is then false, since no process runs here, and `add_operator` (src/tools/admin/operators.cpp)
goes ahead. It is TO1 and TO7 again, for nodes that are not local.

**Fix.** A folder speaks only for a node with a loopback address. A directory keeps its old key whenever some region's majority has not
stored the new one. The cost is that a cluster of several machines publishes nothing between `init` and its nodes' start. That time
can't be told from an outage, since a backup may date from it.

**Test.** `test_a_directory_that_kept_its_nodes_folders_is_not_locked_out` in `tests/live/test_kept_cluster_files.py`.
