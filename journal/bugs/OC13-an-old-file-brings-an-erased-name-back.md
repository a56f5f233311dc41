# OC13: a viewer's old cluster file puts an erased name back on every node

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** A file of the old cluster undoes no erasure from after the restore (docs/backup.md).

**How it showed.** A vehicle is revoked after the backup, and again by `restore --revoke-vehicle`. Another is then erased, and no node has its name. A viewer runs `status`, and the nodes' `cluster` files have the name again. It showed in both of two runs.
In OA4 the erasure comes late. Here it had finished.

**Control.** With a backup from after the revocation, the name stays away.

**Cause.** The old file has a revoking act that the new one lacks, so `join` keeps all its signed bytes. `can_do_without` lets only a later erasure make such an act needless, and not a later revocation.

**Fix.** If a file lacks one of the cluster's erasures, `can_do_without` passes it over unless it would change something. An act on a vehicle's key needs a later one to stand in for it, since it might yet outrank one that a third file brings.
Acts on operators and gateways go by their effect. `ActsSurvive.AndSoDoTheRepairsThatFollowARestore` failed without it.

**Cost.** The audit has the repeat, and not the lost act.

**Left.** A file with a revocation or a node that the cluster really lacks must still be joined, and brings the name until the next `publish`, which `status` asks for. That is [OA4](OA4-a-late-erasure-leaves-the-name.md).

**Test.** `test_a_viewers_old_file_brings_no_erased_name_back` in `tests/live/test_acts_after_a_restore.py`.
