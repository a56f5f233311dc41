# OE4: after a restore, expired rows swell the cluster file

Found by t3c, a tester of the fix of OC3. It was a regression: the program from before that fix passes.

**Promise.** None is broken at the size that was tried. The file has a limit, and every publication pays for its size.

**How it showed.** After a restore, a list with a million rows that had expired made the cluster file 16 MB in place of 0.18 MB. `revoke` then took 1.1 s in place of 0.1 s.

**Cause.** `Ledger::enter` numbers each as a withdrawal, so `list_withdrawals` puts its hash in `withdrawn` and in the vehicle's run. Nothing leaves `withdrawn`.

**Fix.** The ledger's new table `lapsed` tells a row whose past expiry cut nothing short from one that did. The second kind is always listed in the cluster file.
The first kind has room for 1,024 hashes in all, 16 KB, and a list that does not fit adds none. The ledger keeps all of them out for good, and 0.6.0 ignores the table.

**Left,** from reading. Each vehicle of such a list still gets a number of withdrawal, since its row is the very one that withdraws a lost binding (OC3).
If a list did not fit and the ledger is lost again, the vehicle loses all its pseudonyms even if the list is repeated, and a later list can bind that list's pseudonyms anew.

**Test.** `test_expired_rows_do_not_swell_the_cluster_file` in tests/live/test_operators_repairs.py, and the two `Restoring.*OfExpiredRows*`. Each fails without the fix.

What was left ended with [withdrawals as acts](../withdrawals-as-acts.md).

## An attempt at the rest, and why a bound stays

Lifting the limit of 1,024 was built and run. The expected failure passed, and both tests of the file's size failed, which is this bug again.
Once the ledger and its backups are gone, only the cluster file can tell those rows from new pseudonyms, which takes some bytes for each. A list may have millions of rows, and the file must stay small enough to carry a revocation. So there is a limit, whatever its value.
A backup that was taken after the list has every row, and a restore merges them.
