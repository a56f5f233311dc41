# OC4: a withdrawal that is repeated after a restore costs its vehicle every pseudonym

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** A file of the old cluster undoes no key from after the restore (docs/backup.md). All of a vehicle's pseudonyms go only if the ledger lacks a withdrawal (docs/standard-messages.md).

**How it showed.** One pseudonym is withdrawn after the backup. After the restore that is repeated, as the runbook says, and a new batch is bound. A viewer runs `status`.
The next `bind` withdraws the honest vehicle's whole new batch, for good, and it has no weight. It showed in both of two runs.

**Control.** Without the viewer's `status`, it keeps its weight.

**Cause.** The repeat has another number. `take_withdrawals` in `cluster/revocations.cpp` takes the first for one that was missed, and sets a number above both, though both files' `withdrawn` have the same hash.

**Fix.** The cluster file says which pseudonyms a vehicle's latest withdrawals took (`WithdrawalRun`). A file that has withdrawn them all, under a number that is no lower, has missed nothing.
The fields are new, and earlier releases ignore them. `ActsSurvive.AndSoDoTheRepairsThatFollowARestore` failed without it.

**Cost.** 8 more bytes of the cluster file for each withdrawn pseudonym, and about 16 for each vehicle that has one.

**Left.** A lost withdrawal that 0.6.0 made, or one that only brought an expiry forward, names no pseudonym. Nothing shows that a repeat was the same, so the vehicle still needs a new batch, and `bind` says so.

**Test.** `test_a_withdrawal_that_is_repeated_after_a_restore_leaves_the_other_pseudonyms` in `tests/live/test_acts_after_a_restore.py`.

`OpenLedgerBugs` in tests/backup/restoring_test.cpp shows what is left, and is expected to fail.

## An attempt at the rest, and why none can work

Taking a later number for a repeat, if the old file names no pseudonym, was built and run. The expected failure passed, and a stolen pseudonym came back into force.
A file of 0.6.0 has only the vehicle and a number, so it is the same whichever pseudonym was withdrawn. Whatever spares the others after a true repeat also spares the stolen one when the later withdrawal was of another.
`Restoring.ALaterWithdrawalHidesNoneOfAnOldReleaseThatWasLost` has that second history, and failed with the attempt.

`SameOldInputs.AClusterFileCannotTellWhichPseudonymWasWithdrawn` plays both histories on the tables and the trigger of 0.6.0.
