# RK7: a node whose cluster file is damaged may never catch up from the one that it was deployed with

Found by a tester of the fixes.

**Promise.** With a damaged `cluster` file, "the node starts from its other copy and catches up".

**How it showed.** Of three nodes, n1 and n2 are replaced, and the first operator's key is changed. n0 has stored all that. Its own copy
then loses a byte, and it restarts on version 1, in which only revoked keys are listed beside its own. It refuses its peers and the
operator, and stays `silent`, in every run. `status` advises starting or replacing it. Copying an operator's `cluster` there should mend it.

**Control.** With no damage, it is back at once.

**0.4.0** did not start at all (E9).

**Cause.** `Directory::cluster_file` (src/service/cluster/directory.cpp) falls back on a file that nothing ever refreshes, and the listener
(src/service/node/node.cpp) takes no newer file from a key that this one lacks. A node that was merely away during those changes should
meet the same.

**Fix.** On a machine whose directory is no operator's, the node keeps both copies fresh. A node that is behind for another reason gets the
file from the heirs at its peers' addresses, as an operator does (RK6). If it was away while all its peers were replaced at other
addresses, and all its operators too, it must still be given a `cluster` by hand.

**Test.** `test_a_node_with_a_damaged_cluster_file_catches_up_after_many_changes` and
`test_a_node_from_an_old_backup_finds_the_nodes_that_replaced_its_peers` in `tests/live/test_old_cluster_files.py`.
