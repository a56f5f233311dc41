# RK2: a forced file that lacks the newer nodes splits the cluster for good

Found by a tester of the fixes.

**Promise.** If two files are signed from one ancestor, "every node settles on the one with the higher version, and keeps the
revocations and rekeyings of both". After `revoke --vehicle` exits with 0, no key of that vehicle works.

**How it showed.** Of three nodes, n1 and n2 are replaced, and the directory is then restored from an earlier backup. While n0 is
down, three vehicles are revoked with `--force`. n0 returns, takes the forced file, and forgets the new n1 and n2. Those never get it,
and go on serving the revoked keys, in 3 runs of 3. `status` says that "1 of 1 nodes answer" and that no region is served, and offers
`vouch`. After that, two clusters serve the same regions. `status --wait` exits with 0, and so does the next `revoke`, whose key still
gets 20 scenes for 20 reports. A new node that is given the file by hand refuses to start, and `nodes add` can't list its key again.

With one added node and two forced revocations, the others heal, and the added node runs on, unlisted and never told.

**Control.** Without the restore, every node takes the revocations.

**0.4.0** splits too.

**Cause.** `take_revocations` (src/service/cluster/revocations.cpp) takes the rival's revocation of the old nodes, but not the
nodes that replaced them or were added. `Mesh::announce_or_dismiss` and the listener then drop those as strangers, with neither the
file nor a dismissal, though they hold a quorum of every region.

**Fix.** A join also takes the nodes that only the loser lists, and places the regions again. If the winner has given such a node's id,
name or address to another, the node is dismissed instead. No node can sign, so at first it ran on until the next file was
published. It is now shown the joined file when it calls, and stops by that. A key that either file revokes is never shown it.

**Test.** `tests/live/test_rival_nodes.py`, and the three tests of added nodes in `tests/cluster/rivals_test.cpp`.
