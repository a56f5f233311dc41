# TO12: a restored node keeps a dead copy, and the vouch that it asks for wipes a served region

Found by a tester of 0.4.0.

**Promise.** Nodes may be restored from backups one at a time, with nothing lost. A node with an old disk recovers with no operator. `vouch` restarts
a stuck region from the newest copy in reach.

**How it showed.** No node is cut off, and only one disk is old. n0 of three is backed up. The cluster grows to six, and n1 and n2 are replaced, each change settling
before the next. Two flags are raised in r4, which n0 has left, and one is confirmed. n0 is then restored from its backup.

- n0 stays `recovering`, as it still was after 40 s. `status` says of r4: "n0: can't trust its disk until it hears from n2, n1: start what is down or, if it is
  gone for good, vouch". The n1 and n2 that it means are gone for good.
- `vouch --region r4` exits with 0. The region goes back to the backup, and `flags list` says "No flags". There is no alarm until vehicles
  drive again. The dossiers that another region held were kept.

The node was stuck in 6 runs of 6, and the flags were lost in 3 of 3.

**Control.** With a blank disk in place of the backup, n0 is `up`, and the flags survive the same `vouch`.

**Cause.** A replica that knows a roster asks only that roster's nodes (`Replica::other_members` in src/service/replica/replica.cpp). If they are all
revoked, nobody tells it of the newer roster, since the region's leader writes only to its own members. `offer` (src/tools/admin/vouching.cpp) then gives the vouch to
any node with a replica, though its own survey shows a leader, as in M11. `Replica::decide_vouch` leaps 1,000 generations, so the five sound
members take the old copy's roster for the newer one. A node that was merely off while its fellow members were replaced should meet the same.

**Fix.** A member that has had no leader for 400 ms also asks the region's preferred nodes, which show it the newer roster. `vouch`
[refuses a served region](E10-M11-vouch-takes-an-old-copy.md).

**Test.** `tests/live/test_restore.py`, and `AMemberWhoseFellowsAreAllGone...` in `tests/replica/old_copies_test.cpp`.
