# OC14: the audit lacks an open flag that has no record

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** `audit` exports every flag (its help), and one whose record was lost or erased is listed with `null` for its time (docs/console.md). It is a variant of OB3.

**How it showed.** A liar is erased and rekeyed. `flags list` has its open flag. `audit` exits with 0 and has no trace of it. It showed in each of three runs.

**Control.** With `revoke` in place of `erase`, the flag has its row.

**Cause.** `Presenter::audit` sorts by time, and skips a flag without a record.

**Fix.** Such a flag has a row, before all that have a time.

**Test.** `test_the_audit_has_every_flag_that_is_in_force` in `tests/live/test_exports_and_samples.py`.
