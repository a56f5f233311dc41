# OA1: a viewer's `status` shut out keys that were issued after a restore

Found by a tester of 0.6.0.

**How it showed.** A vehicle and an operator were revoked after the backup, and got new keys after the restore. A directory with the old cluster's last file ran `status`, and both were refused.

**Cause.** A join took any two acts that did not know of each other for rivals, of which neither key is safe.

**Fix.** A restore orders them. An act is before another if a restore's leap of the version lies between them, and its time is earlier too. The version alone would lose a revocation that is forced in a directory which has missed the restore. The time alone would let a wrong clock decide between any two rivals. Roles and gateways' lists had the same fault.

**Test.** `tests/backup/acts_survive_test.cpp` draws rekeyings, revocations, erasures, bindings, backups, restores and stale files, and holds each step against a model in which the latest known act rules. It passed on 200 seeds of 30 steps, of which the suite runs 12. Its first run found that an erasure which was repeated after a restore noted no act, so that a lost rekeying undid it.
