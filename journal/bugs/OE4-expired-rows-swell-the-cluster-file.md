# OE4: after a restore, expired rows swell the cluster file

Found by t3c, a tester of the fix of OC3. It is open, and a regression: the program from before that fix passes.

**Promise.** None is broken at the size that was tried. The file has a limit, and every publication pays for its size.

**How it showed.** After a restore, a list with a million rows that had expired made the cluster file 16 MB in place of 0.18 MB. `revoke` then took 1.1 s in place of 0.1 s.

**Cause, from reading.** `Ledger::enter` numbers each as a withdrawal, so `list_withdrawals` puts its hash in `withdrawn` and in the vehicle's run. Nothing leaves `withdrawn`.

**Test.** `test_expired_rows_do_not_swell_the_cluster_file` in tests/live/test_open_operators_repairs.py, expected to fail.
