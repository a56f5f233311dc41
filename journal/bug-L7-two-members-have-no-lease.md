# L7: a `vouch` across a cut between two members leaves scenes unmarked

Left over from [E1](bug-E1-a-cut-off-node-answers-for-ever.md).

- **How it shows:** two nodes are cut apart, each with a vehicle, and the operator vouches on one side. The other node goes on answering its vehicle, which sees a pedestrian. The first side's scenes lack her, and are neither degraded nor truncated. With no vouch they stay marked.
- **Cause:** a member that is in every quorum needs no lease, since the region can't go on without it. A vouch makes it go on.
- **The same mistake elsewhere:** in a larger region the member has a lease, but a vouch can come 3 s into its 8 s, and nothing marked the rest.
- **Fix:** a vouch stores the members that it could not reach. Every leader marks its scenes until each has spoken under the new roster, is revoked, or has outlived its lease if it had one. Giving a pair leases was not built: it would end all scenes 8 s after either node stops.
- **What no design can do:** if the members beyond the cut are a quorum, they can't tell a vouch from the silence of dead nodes, and go on unmarked. So does a revoked node that hears nobody. The runbook forbids a vouch across a partition.
- **Cost:** scenes are marked truncated for 8 s after a vouch, and in a cluster of two until the other node is started or replaced. `status` says so.
- **Tests:** `test_scenes_are_marked_while_the_other_member_answers_beyond_a_cut` in tests/live/test_lone_nodes.py, and the two tests of members that `AVouchPassedOver` in tests/replica/old_copies_test.cpp.
