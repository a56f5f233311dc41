# W3: a revoked operator's console opened again when the nodes stopped

Found by a tester of 0.4.0.

**How it showed.** Its flags and audit gave 403 after the revocation, and 200 after `down`.

**Cause.** Being shut out was inferred from each node's last failure, which became "connection refused".

**Fix.** A signed dismissal shuts the client for as long as it runs. See [cluster-file.md](../cluster-file.md).

**Test.** The revoked console in `tests/live/test_second_operator.py`.
