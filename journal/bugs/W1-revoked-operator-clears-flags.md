# W1: a revoked operator cleared flags through a node that missed the revocation

Found by a tester of 0.4.0.

**How it showed.** An order waited at a paused node, or went to a drained node that had been down, and was carried out by nodes
that knew of the revocation.

**Cause.** Only the first node checked the key, and passed on just a name. A drained node dialled nobody, so it never learned.
The client counted as shut out only once every link was gone.

**Fix.** The inquiry carries the key, and the holder checks it. A node with no link to a member dials one. One node's dismissal
shuts the client. See [cluster-file.md](../cluster-file.md).

**Test.** `tests/host/keys_test.cpp`, and the drained node and the revoked console in `tests/live/test_revocations.py` and
`test_second_operator.py`.
