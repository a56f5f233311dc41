# One slow sync makes a member not `working` (FK3)

**Found by** CI, in `test_a_killed_zones_replicas_are_rebuilt_and_move_back_when_it_returns`. Its one `status` gave 1 of 5 members as working, just after the machine's disk had stood still for 0.12 s. Every scene was fresh.

**Cause.** A node calls its disk slow for 2 s after a write that took 100 ms. That memory is meant for choosing leaders and followers, but the leader also listed each such member as one that it waits on.
So one hiccup of a disk made `status` and the zones' metric report a region that could spare no member.

**Fix.** A member answers only once it has synced, so an answer that tells of a slow disk still comes from a member that works. The leader now waits on one only if its answers have said so for longer than one stall accounts for.
A disk that hangs sends no answer, and shows after 250 ms as before.

**Cost.** A disk that is always slow, by 100 to 250 ms a sync, shows in `status` about 2 s later, or 3 s for a standby.

**Tests.** `Healing.OneSlowSyncLeavesEveryMemberWorking` failed without the fix. `Healing.AMemberWhoseDiskStaysSlowIsNotWorkingUntilItIsMended` holds the other side.

## The gap that a stall of every disk opens

Holding all syncs for 1.7 s leaves a gap of 1.2 s in fresh scenes. That is left as it is. No quorum can commit meanwhile, and the second promise forbids a scene whose trust is not stored, so scenes are marked degraded.
The gap is shorter than the stall. The tests' own large files were what stalled the disk, and [they are now kept off it](../a-ci-that-a-sound-commit-passes.md).
