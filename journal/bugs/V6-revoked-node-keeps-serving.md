# V6: a revoked node was never told, and went on serving

Found by a tester of 0.4.0.

**How it showed.** 15 s after `revoke --node` it still ran, and vehicles took its degraded scenes.

**Cause.** Peers and operators dropped its links without giving it the file that would have stopped it.

**Fix.** They send it a signed dismissal, over the links that it has or when it next calls. It stops, and leaves a mark that
keeps it from starting. See [cluster-file.md](../cluster-file.md).

**Test.** The revoked node in `tests/live/test_revocations.py`, and `tests/link/mesh_test.cpp`.
