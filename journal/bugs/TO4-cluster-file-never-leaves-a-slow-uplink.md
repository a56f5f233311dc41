# TO4: over a slow uplink no node ever gets a new cluster file, so no key can be revoked

Found by a tester of 0.4.0.

**Promise.** After `revoke --vehicle`, no key of that vehicle works. A cluster file may hold 64 MiB and 10,000 nodes.

**How it showed.** There is no fault. The operator's uplink has 10 Mbit/s, five nodes are up, and the file has 3.4 MB, or 3 s of that link.
`revoke` gives up with "0 of 5 nodes", and no node has the file later, in 2 runs of 2. With 2.3 MB it gave up after 1.3 s, and running it twice
more, as it advises, changed nothing. `revoke` exits with 1, but `trial` exits with 0, and says that the nodes "get it from their peers".
With 12 nodes and 0.6 MB, from 4,000 enrolments, `revoke` exited with 1 in 2 tries of 3 though the kernel delivered the file afterwards.

**Control.** At 1 Gbit/s every node has the file.

**Cause.** Every node that hears of the new version asks the command for the file at once (`exchange_cluster` in
src/service/link/cluster_exchange.cpp), so the link carries one copy for each node. The survey's next question waits behind that copy,
and after about a second the node counts as silent. `all_agree` (src/tools/admin/publication.cpp) holds when every node is silent, so
`survey_in_agreement` returns long before its 20 s, and the command ends with no copy complete. Each later command starts the copies
afresh. Only `revoke` and `rekey` look at whether any node took the file.

**Fix.** The file goes in pieces, two at a time, to the nodes that have most of it, and they pass it on. The command stays for as
long as a node is fetching and too few have stored it. Any publication that no running node took exits with 1. See
[cluster-file.md](../cluster-file.md).

**Test.** `test_a_revocation_reaches_the_nodes_over_a_slow_uplink` in `tests/live/test_slow_uplink.py`.
