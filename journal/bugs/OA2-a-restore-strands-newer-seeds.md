# OA2: a restore stranded a vehicle that knew only later nodes

Found by a tester of 0.6.0.

**How it showed.** All of a vehicle's seeds had been replaced after the backup. It was never served, though each address led to a new node.

**Cause.** Notices named only the nodes in the backup, and the restore gave the later ones' ids out again.

**Fix.** A restore skips 32 ids, and the authority signs each new node wide successions, which name every id up to those. Released libraries take them as they are. They put the heir's key at every address that a notice names, so a node sends these only to a vehicle that its own have not helped in three visits.

Sending one at random for each datagram mended the first case, and was dropped by reasoning: each seed may be taken by another node's notice, which with eight seeds in eight notices strands a third of vehicles. All go at once, after as many unanswered datagrams, so that a node still amplifies nothing.

**Cost.** Such a vehicle has one working seed until its program restarts. The cluster file has 32 blank nodes for each restore, and up to 32 more signatures for each node, in a field that 0.6.0 keeps and ignores.

**Left.** A vehicle none of whose seeds is among the first 32 nodes after the backup needs `--cluster` or a new file.

**Test.** `tests/backup/found_again_test.cpp`, and `test_a_vehicle_that_knows_only_nodes_from_after_the_backup_is_served` in `tests/live/test_after_a_restore.py`.

## Why a bound stays

This is by reasoning. A released library changes a seed only for a notice that the authority has signed and that names the seed's id. A notice has room for 16 ids, and nodes can't sign, so the restore must sign beforehand for every id that the lost
cluster may have given out, of which it knows nothing. It can't name all ids: notices are public and never expire, so one that named a present or future node would let anybody take that seed from every vehicle.
So the ids must be divided into old and new at some number, and a cluster that had gone past it defeats the restore. A larger number than 32 only moves the bound, and lengthens each stray vehicle's search in proportion.
A notice that names an incarnation and no ids would end it for future libraries and files. That is a new message to vehicles, and was not built.
