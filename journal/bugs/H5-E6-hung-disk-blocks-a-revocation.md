# H5 and E6: a node whose disk hung never applied a revocation

Found by a tester of 0.4.0.

**How it showed.** The revoked vehicle was served through that node for as long as the hang lasted, and its phantom was in the
scenes of others.

**Cause.** The node synced the file before using it, on the thread that also takes callers and watches the disk. A leader did not
check a relayed report's key.

**Fix.** The node uses the file first, and `Keeper` stores it on another thread. The leader checks the key too. See
[cluster-file.md](../cluster-file.md).

**Test.** The hanging disk in `tests/live/test_revocations.py`, and `tests/host/keys_test.cpp`.
