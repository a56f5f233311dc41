# RS2: a disk from when the cluster had two nodes leads, and raises a false alarm

Found by a tester of the fixes. It is [E5](E5-old-disk-of-a-sole-member.md) with a roster of two.

**Promise.** While at most one of a region's disks is old or blank, a node with an old disk catches up before it votes or leads, with no operator.

**How it showed.** A cluster begins with n0 and n1, and n0 is backed up. It grows, and both leave a region: by a drain in the test, and by growth to nine
nodes alone in another run. n1 gets a new disk, and `status --wait` returns 0. Then n0 is restored. It leads the region for about 400 ms beside the real
leader, and the region then raises the alarm that records were lost. None were, and none of its members' disks was touched. Its vehicles have no weight,
and so no liar is judged, until an operator vouches. It showed in every run, in all six regions of the test.

**Control.** If n1 keeps its disk, there is no alarm.

**0.4.0** raises no alarm here, since it compares no copy that has left.

**Cause.** n1 is no longer a member, so nobody tells its blank disk the roster. It learns the old one from n0, and `Roster::is_quorum` lets one old and one blank
disk elect in a roster of two. `Replica::awaited_outsiders` makes only a sole member wait, and `probe` asks outsiders only after 400 ms without a leader.
n0's first invitation shows it the real roster. `disown_lone_history` forgets an opening commit only for a sole member, so its farewell reports a lost commit.

**Fix.** A pair with a blank disk waits for the nodes that it would have invited, as a sole member does. The blank one also withholds its promise until it has
heard from them, since the other's cluster file may be as old as its disk.

**Cost.** A pair that has restarted with one blank disk stays down while a third node is listed and not running. `status` names it, and `vouch` overrides the wait.

**Tests.** `test_a_backup_from_a_cluster_of_two_needs_no_operator` in `tests/live/test_old_disks.py`, and `ADiskFromAPairDoesNotElectItself...` in `tests/replica/old_copies_test.cpp`.
