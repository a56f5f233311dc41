# OA2: a restore stranded a vehicle that knew only later nodes

Found by a tester of 0.6.0.

**How it showed.** All of a vehicle's seeds had been replaced after the backup. It was never served, though each address led to a new node.

**Cause.** Notices named only the nodes in the backup, and the restore gave the later ones' ids out again.

**Fix.** A restore skips 32 ids, and the authority signs each new node wide successions, which name every id up to those. Released libraries take them as they are. They put the heir's key at every address that a notice names, so a node sends these only to a vehicle that its own have not helped in three visits.

Sending one at random for each datagram mended the first case, and was dropped by reasoning: each seed may be taken by another node's notice, which with eight seeds in eight notices strands a third of vehicles. All go at once, after as many unanswered datagrams, so that a node still amplifies nothing.

**Cost.** Such a vehicle has one working seed until its program restarts. The cluster file has 32 blank nodes for each restore, and up to 32 more signatures for each node, in a field that 0.6.0 keeps and ignores.

**Left.** A vehicle none of whose seeds is among the first 32 nodes after the backup needs `--cluster` or a new file.

**Test.** `tests/backup/found_again_test.cpp`, and `test_a_vehicle_that_knows_only_nodes_from_after_the_backup_is_served` in `tests/live/test_after_a_restore.py`.
