# OE3: a restore withdraws a pseudonym that was extended

Found by t3c, a tester of the fix of OC16. It was a regression: the program from before that fix passes.

**Promise.** A pseudonym is withdrawn by binding it with a past expiry.

**How it showed.** A backup of 0.6.0 was restored into the directory with the later ledger, where a pseudonym had been extended since. Its vehicle had once had another withdrawn. The extended one was withdrawn for good. OC16 foresaw this as a cost.

**Cause.** `Ledger::merge` opens the backup's copy with `opened`, which marks each pseudonym of such a vehicle that has expired by the time of the restore. Those marks outrank the later ledger's rows.

**Fix.** The backup's ledger is judged by the time of the backup, with or without a ledger to merge it into: what was in force then had not been withdrawn.
And where both copies have the same number of withdrawal for a vehicle, the later expiry is an extension, so the guessed mark on the earlier one is dropped.

**Left,** from reading. The older copy's guess still holds if the vehicle had a further withdrawal between the two copies, and the pseudonym had expired before the backup (or the older copy is the directory's own).
The ledgers then look like two that have diverged, where dropping the mark would revive a stolen pseudonym.

**Test.** `test_a_restore_withdraws_no_pseudonym_that_was_extended` in tests/live/test_operators_repairs.py, and the four `Restoring.AnOldReleases...`. Each fails without the fix.

`OpenLedgerBugs` in tests/backup/restoring_test.cpp shows what is left, and is expected to fail.

## An attempt at the rest

Dropping the mark whenever the other copy's number is no lower was built and run. The expected failure passed, and a stolen pseudonym came back into force.
The merge sees an earlier, past expiry under a lower number, and a later expiry under a higher one. An extension gives that. So does a withdrawal, if an older copy of the ledger has since been used to withdraw another.
`Restoring.AnOldCopyOfTheLedgerWithALaterWithdrawalRevivesNoneOfAnOldReleasesBackup` has that history, and failed with the attempt. So the two ledgers alone can't decide it, and the safe side costs the vehicle one pseudonym.

Untried: 0.6.0's numbers are times, so a row that expired after its vehicle's last withdrawal need not be marked. That would narrow the case, and leave the one in the test.

`SameOldInputs.TwoLedgersCannotTellAnExtensionFromAWithdrawalThatTheLaterLacks` plays both histories on the tables and the trigger of 0.6.0.
