# RS3: the first node, restored with its cluster file, gives a flagged liar its weight

Found by a tester of the fixes. The fix of [E5](bug-E5-old-disk-of-a-sole-member.md) says that such a node leads, but the documents promise otherwise.

**Promise.** No failure raises a vehicle's trust. A node with one old disk catches up before it leads, with no operator: "Empty or old: do nothing".

**How it showed.** A cluster of one is backed up whole, as a machine's image or a copy of its state folder would be, and grows to three. Two liars are flagged.
After a power cut, n0 is restored and starts 3 s before the others. It leads every region at once, and its scenes give the hider weight again.
When the others return, the flags are back, but the regions that had traffic raise the alarm that records were lost, and have no weight until an operator vouches.
It showed in every run.

**Control.** With the old store and the present cluster file, n0 waits, and there is no alarm. With the other nodes running on the same machine, n0 led for about
40 ms in both of two runs, and no vehicle saw it.

**0.4.0** has it too, with either cluster file.

**Cause.** `Replica::awaited_outsiders` takes the nodes to wait for from the cluster file, which is on the same disk as the store. A node that is alone in its file
can't tell such a start from a plain restart. The nodes' links and the vehicles could: a vehicle has had a higher frame, and has heard of other nodes.

**Fix: none yet.**

**Test.** `test_a_whole_backup_of_the_first_node_gives_no_liar_its_weight` in `tests/live/test_open_old_disks.py`.
