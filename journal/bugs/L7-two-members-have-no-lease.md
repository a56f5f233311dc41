# L7: a `vouch` across a cut between two members leaves scenes unmarked

Left over from [E1](E1-a-cut-off-node-answers-for-ever.md).

- **How it shows:** two nodes are cut apart, each with a vehicle, and the operator vouches on one side. The other node goes on answering its vehicle, which sees a pedestrian. The first side's scenes lack her, and are neither degraded nor truncated. With no vouch they stay marked.
- **Cause:** a member that is in every quorum needs no lease, since the region can't go on without it. A vouch makes it go on.
- **The same mistake elsewhere:** in a larger region the member has a lease, but a vouch can come 3 s into its 8 s, and nothing marked the rest.
- **Fix:** a vouch stores the members that it could not reach. Every leader marks its scenes until each has spoken under the new roster, is revoked, or has outlived its lease if it had one. Giving a pair leases was not built: it would end all scenes 8 s after either node stops.
- **What is open:** if the members beyond the cut are a quorum, they go on unmarked, and so does the vouched side after 8 s. The runbook forbids a vouch across a partition.
  `test_a_quorum_drops_nothing_that_a_node_beyond_a_cut_is_told` in tests/live/test_lone_nodes.py shows it on three nodes, and is expected to fail.
- **Why no design can mend it:** take one history in which n2 burns out, and one in which it is cut off and vouched for. n0, n1 and their vehicles get the same messages in both. They must give whole scenes
  in the first, or one dead cabinet would mark a region until it is replaced, as in G14. So they give them in the second. On the other side, n2 can't tell two dead nodes from two beyond a cut, which is
  just what the operator's word settles. Marking there until both are replaced would mark every rightful vouch for days, and leave the quorum's scenes as wrong. A revoked node that hears nobody is the same case.
- **Cost:** scenes are marked truncated for 8 s after a vouch, and in a cluster of two until the other node is started or replaced. `status` says so.
- **Tests:** `test_scenes_are_marked_while_the_other_member_answers_beyond_a_cut` in tests/live/test_lone_nodes.py, and the two tests of members that `AVouchPassedOver` in tests/replica/old_copies_test.cpp.
- **A second reader's verdict:** the argument holds for a whole cut, and for the quorum's side it is a proof. For the vouched side it is a choice, and a sound one, since marks there would not mend the other side's scenes.
  Vehicles that reach both sides could carry the news, but a liar could then mark any region for ever. It does not hold for a partial cut: a node that the operator reaches may hear a member that the vouched one does not,
  and the command never looked. It now refuses such a vouch, and names the three nodes. That needs the member to have been heard in the last 250 ms, so an idle cluster may not show it.
  `AVouchIsAcrossACutIf...` in tests/admin/survey_test.cpp tests the rule. It was not tried on real nodes.
- **The fence** of [AO5](AO5-returning-nodes-serve-from-before-a-vouch.md) ends the fork once any operator's tool has reached both sides, though the cut lasts. Until then the proof above stands.
- **[Messengers](AO5-returning-nodes-serve-from-before-a-vouch.md#fourth-fix-messengers)** end it too, as soon as one of the region's new nodes reaches one node beyond the cut, even if it was added since. While nothing crosses the cut, the quorum's input is that of a
  cluster with one dead node, whatever the vouch does on its own side. So revoking there would change nothing.
