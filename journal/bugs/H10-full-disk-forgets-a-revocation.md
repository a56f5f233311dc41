# H10: a revocation taken on a full disk was undone by a restart

Found by a tester of 0.4.0.

**How it showed.** `revoke` exited with 0, room was made, the node was restarted, and the old key worked.

**Cause.** The node tried once to store the file, and reported the new version either way.

**Fix.** It retries until the file is stored, and `revoke` exits with 1 until enough nodes have stored it. See
[cluster-file.md](../cluster-file.md).

**Test.** The full disk in `tests/live/test_revocations.py`.
