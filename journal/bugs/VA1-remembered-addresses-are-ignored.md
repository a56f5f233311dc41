# VA1: a vehicle forgets its nodes' new addresses

**Found** by a tester of the library. After its three nodes had moved, a restarted vehicle got no scene for 150 reports.

**Cause.** A remembered node was passed over if its number was a seed's. Also, what was learnt within a minute of the last write was never written.

**Fix.** Remembered nodes are tried first, and a node with two addresses is tried at both. A new address of a known node is written at once, and anything else by the close.

**Test.** `ClientSearch.TriesANodeAtItsRememberedAddressAndAtThatOfTheCredentials`.
