# OF6: a backup that lacks the bindings replaces their last copy

Found by a tester of the operator's tools. It is of the same kind as TA12 and OC15.

**Promise.** Bound pseudonyms are kept for good (docs/privacy.md), and a backup has `pseudonyms.db` (docs/backup.md). When the ledger is lost, `bind` says to restore its latest copy.

**How it showed.** `pseudonyms.db` is lost, and the regular backup runs to its usual file. It replaces the earlier backup, which had the only copy of the ledger, and only then says that it lacks the bindings and exits with 1. No `FILE.before-loss-N` is kept.

**Control.** With the ledger in place, the new backup has it.

**Cause.** `back_up` in `cli/backup.cpp` compares `ledger_entries` with the cluster file's after it has written the file, and `keep_if_last_copy` looks only at flags and decisions. From the code, an old copy of the ledger, or another administrator's directory, does the same.

**Test.** `test_a_backup_spares_the_last_copy_of_a_ledger_that_is_lost`, in `tests/live/test_last_copies.py`, failed without the fix.

**Fix.** An earlier backup is also kept if its ledger has more entries, if its cluster file has an act that the new one lacks, or if it is of another cluster.
