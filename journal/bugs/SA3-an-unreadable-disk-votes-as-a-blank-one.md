# SA3: a disk that can't be opened votes as a blank one

Found by an independent tester of the store.

**How it showed.** Of three nodes, one was down while a flag was confirmed. After a power cut the second came back from a copy, and the third with its `data` read-only. The region served at once, and the liar had a trust of 0.9.

**Cause.** A node that can't open its store has no replicas, so each says that it is blank. The wider quorum counts one blank vote, since a blank disk is the one bad disk that is allowed, and so no other is old.
An unreadable disk has lost nothing, and uses up no such allowance.

**Fix.** `Roster::is_quorum` counts a blank vote only if its disk works. Such a node also makes no promise, since a candidate of 0.6.0 would count it. `status` names the disk.

**The same mistake elsewhere.** `Replica::found_afresh` took that node's word that it had no copy, and began the region empty. Only the command's own survey stood in the way.

**Cost.** A node whose disk is both blank and failing no longer helps a restart.

**Tests.** `tests/replica/unreadable_disk_test.cpp`, and `ADiskThatCannotBeReadCompletesNoQuorum` in `tests/faults/scripted_test.cpp`. With `--strain`, half of the simulator's failed disks are now unreadable from a start.
`spec/register.pml` has such starts as `UNREADABLE`. With the old rule, `NO_READING`, Spin finds two leaders of one epoch. With the new one it holds, in 102,904 states for three nodes and 1,191,016 for four.
