# OH2: a second vouch loses a confirmed flag with no alarm, though the administrator's tool knew of it

Found by a tester of the operator's tools. It is what the fix of RG3 leaves out.

**Promise.** If an operator vouches for a disk that lacked commits, their loss "raises an alarm if any other node, or an administrator's tool, knew of them" (docs/promises.md).

**How it showed.** Two of three nodes are down, and the operator vouches for the third. A liar is flagged, confirmed and listed. The third dies for good, and one of the first two is repaired and starts from its disk.
From the same directory, `vouch --all-stuck` says "served again" and exits with 0. `status` has no alarm, and `flags list` is empty. The runbook says to wipe nodes that were given up, but here that disk is the only one left.

**Control.** Without the first vouch, the same loss raises the alarm.

**Cause.** `replica::loss_shown` returns no loss if the kept receipt has a vouch that the leader's lineage lacks, since such a leader "is fenced". But a new vouch leaps over the fence, and that test comes before the one for a new vouch.
The new receipt has a higher epoch, so it replaces the one that showed the loss.

**Test.** `test_a_second_vouch_that_loses_a_listed_flag_raises_the_alarm`, in `tests/live/test_open_operators_repairs.py`.

**Fix.** A leader that has missed a vouch is excused only if it has had no later one of its own. The test is now a plain one.
