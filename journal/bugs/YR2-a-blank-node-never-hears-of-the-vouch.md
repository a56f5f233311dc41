# YR2: scenes stay truncated for good after a vouch, though the other node is running

Found by an independent tester. It comes from the fix of [L7](L7-two-members-have-no-lease.md).

**Promise.** After a vouch in a region of two members, scenes are marked truncated "until the other is started or replaced". For an empty disk, "do nothing".

**How it showed.** Of two nodes, n1 dies, and the operator vouches. Two nodes are added and n1 is drained. It gets a new disk and is started.
All four nodes answer and `status --wait` returns 0, but every scene of every region is marked truncated, and still was 12 s later. `status` says that n1 "has not heard of the vouch", and advises starting it.
No drain is needed if the cluster grows to seven: the region that no longer prefers n1 stays marked, and so do its neighbours' scenes. It showed in every run.

**Control.** If n1 returns with its old disk, the marks end. **0.4.0** marks nothing in either case.

**Cause.** `Replica::forget_the_silenced` waits for the member that was passed over to speak under the new roster, and nobody ever speaks to it.
A blank node asks only about the regions that prefer it, so it has nothing to say about the others. It answers no vehicle for them either.

**Fix.** The leader probes each member that was passed over, until it answers under the new roster.

**Test.** `test_scenes_are_whole_once_the_node_that_a_vouch_passed_over_is_running` in `tests/live/test_sole_members.py`.
