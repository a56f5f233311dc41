# RK1: a node never stores the cluster file that it started from, so a revocation is undone

Found by a tester of the fixes.

**Promise.** After `revoke --vehicle`, no key of that vehicle works. If the directory's `cluster` is lost, "copy any node's". A
restored directory undoes no revocation.

**How it showed.** In a cluster that `up` started: `down`, `revoke --vehicle car`, which exits with 0, and `up`. Every node runs the
new version and refuses the key. After another `down`, the directory's `cluster` is replaced by a node's, or its files by a backup.
After `up` the revoked key gets 10 scenes for 10 reports, and nothing warns. It showed in every run, either way. Any change made
while the nodes are stopped is exposed like this, until the next one that is made while they run.

**Control.** If the nodes run during `revoke`, the key stays shut out.

**0.4.0** has it too.

**Cause.** `Keeper::Keeper` (src/service/node/keeper.cpp) joins the directory's file with the node's own, and marks the result as
stored even if only the directory has it. The node's own copy stays old, while it tells operators that it has stored the new one.

**Fix.** A file counts as stored only if the node's own copy has those bytes, so a node stores the file that it starts from. A
publication also leaves its file in the folders of this machine's stopped nodes, or the directory's would be the only copy until
they start.

**Test.** `test_a_revocation_outlives_the_directorys_cluster_file` and `test_a_node_stores_the_file_that_it_starts_from` in
`tests/live/test_kept_cluster_files.py`.
