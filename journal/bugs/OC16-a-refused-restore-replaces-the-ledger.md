# OC16: a refused restore writes an older ledger over the live one

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** Bound pseudonyms are kept for good (docs/privacy.md), and none can be bound to a second vehicle (docs/standard-messages.md).

**How it showed.** The ledger is lost after a backup, and a smaller batch is bound with `--force`. A `restore` is then refused, since the cluster is running.
The ledger is the backup's all the same, and the batch's pseudonym can be bound to another vehicle. It showed in each of three runs.

**Control.** Without the `restore`, that is refused.

**Cause.** `furnish` in `backup/restoring.cpp` runs before `require_stopped`, and takes the ledger with more entries for the later one. `bind --force` lowers that count.

**Fix.** The ledger is touched only once the cluster is known to be stopped, and is then merged with the backup's, so no count decides and no row is lost. Withdrawals of either copy hold.
`vehicles.jsonl` had the same mistake, and now keeps its own lines too. See also `Restoring.ALedgerThatWasBegunAgain...`.

**Cost.** A ledger of 0.6.0 does not tell a withdrawn pseudonym from an expired one of the same vehicle. See OE3.

**Test.** `test_a_refused_restore_leaves_the_ledger_of_pseudonyms` in `tests/live/test_acts_after_a_restore.py`.
