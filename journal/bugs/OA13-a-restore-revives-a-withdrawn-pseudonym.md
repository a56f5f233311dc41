# OA13: a restore revived a withdrawn pseudonym

Found by a tester of 0.6.0.

**How it showed.** After a restore with the latest cluster file, `bind --force` gave a stolen pseudonym weight again.

**Cause.** The old ledger's bindings were signed with the cluster file's later number of withdrawal.

**Fix.** A ledger whose number for a vehicle is below the cluster file's has missed a withdrawal, and can't tell which. It gives no gateway that vehicle's bindings, and the next `bind` withdraws them all and names the vehicle.

Two more ways are closed. A restore takes the ledger's numbers into the cluster file, which [GW3](GW3-old-bindings-honour-a-withdrawn-pseudonym.md) had left. And a withdrawal after a restore no longer hides a lost one of the same vehicle: the file keeps each vehicle's earlier numbers, and a join of two that each lack one of the other's takes a number above both. Numbers are now milliseconds, so that two such seldom meet.

**Cost.** That vehicle needs a new batch. The cluster file grows by 6 bytes for each withdrawal, in a field that 0.6.0 keeps and ignores.

**Test.** `AnOldLedgerRevivesNoWithdrawnPseudonym` and the two after it, in `tests/backup/restoring_test.cpp`.
