# TO1: a revocation exits with 0 while the local nodes are stalled, and is never applied

Found by a tester of 0.4.0.

**Promise.** After `revoke --vehicle`, no key of that vehicle works. With no node in reach, nothing is published without `--force`.

**How it showed.** Three nodes that `up` started are paused while `revoke --vehicle car` runs. It exits with 0, and says that the nodes
"get it from their peers". They go on, and 5 s later the revoked key gets 30 scenes for 30 reports, in 2 runs of 2. Only another
command or a restart brings them the file.

**Control.** With no pause, the key gets no scene.

**Cause.** `Publication::publish` (src/tools/admin/publication.cpp) waives its refusal if every node's folder is here, and
`revocation_status` (src/tools/cli/outcome.h) returns 0 if every node is local. Both take a silent node for a stopped one, which will read the
directory's file as it starts. Neither asks whether its process runs. `rekey` and `revoke --operator` share this code.

**Fix.** A local node counts as having the file only if its process is not running. `revoke` and `rekey` exit with 1 until enough
nodes have stored the change, and any publication does if nodes run and none took it. See [cluster-file.md](../cluster-file.md).

**Test.** `test_a_revocation_that_exits_with_0_shuts_the_key_out` in `tests/live/test_publishing.py`.
