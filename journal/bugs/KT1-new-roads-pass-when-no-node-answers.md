# KT1: `publish --city` skips its check of the regions when no node answers

Found by a developer, from a lead on [FC4](FC4-a-map-published-across-a-cut.md)'s fix.

- **How it showed:** three nodes run on the operator's machine, and all are paused. A map with other roads is signed and stored. The command exits with 1, but the next `status` hands the file to the nodes, and no region was ever examined.
  Nodes on other machines were never affected, since any publication is refused while none of those answers.
- **Cause:** `require_all_served` took silence for a stopped cluster.
- **Fix:** the exception holds only if every node has its folder in the directory and no process runs from it.
- **Cost:** a new map waits until silent nodes answer or are stopped.
- **Test:** `test_new_roads_are_refused_while_no_node_answers_unless_all_are_stopped` in tests/live/test_membership.py.
