# OE3: a restore withdraws a pseudonym that was extended

Found by t3c, a tester of the fix of OC16. It is open, and a regression: the program from before that fix passes.

**Promise.** A pseudonym is withdrawn by binding it with a past expiry.

**How it showed.** A backup of 0.6.0 was restored into the directory with the later ledger, where a pseudonym had been extended since. Its vehicle had once had another withdrawn. The extended one was withdrawn for good. OC16 foresaw this as a cost.

**Cause, from reading.** `Ledger::merge` opens the backup's copy with `opened`, which marks each pseudonym of such a vehicle that has expired by the time of the restore. Those marks outrank the later ledger's rows.

**Test.** `test_a_restore_withdraws_no_pseudonym_that_was_extended` in tests/live/test_open_operators_repairs.py, expected to fail.
