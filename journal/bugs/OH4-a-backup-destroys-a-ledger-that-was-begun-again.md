# OH4: after `bind --force`, a backup replaces the last copy of the lost bindings, and exits with 0

Found by a tester of the operator's tools. It is what the fix of OF6 leaves out.

**Promise.** A backup that would replace one with bindings that it lacks first copies that to `FILE.before-loss-N` (docs/backup.md). Bound pseudonyms are kept for good (docs/privacy.md), and a pseudonym binds once.

**How it showed.** `pseudonyms.db` is lost, and the operator binds the current list with `--force`. The next regular backup replaces the earlier one, which had the only copy of the other bindings. It keeps no copy, says nothing and exits with 0.
After a restore from every backup that is left, the lost pseudonym can be bound to another vehicle.

**Control.** With the ledger in place, that is refused.

**Cause.** `keep_if_last_copy` in `backup/losses.cpp` compares the ledgers' counts of entries, and a new ledger soon has as many. From the code, an old copy of the ledger that has been added to does the same. The act `ledger_restored` would tell.

**Test.** `test_a_backup_spares_the_last_copy_of_a_ledger_that_was_begun_again`, in `tests/live/test_open_operators_repairs.py`.

**Fix.** An earlier backup with any bindings is also kept if the two differ in their acts `ledger_restored`. The test is now a plain one.
