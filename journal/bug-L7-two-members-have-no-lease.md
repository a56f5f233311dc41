# L7: a `vouch` across a cut between two members leaves scenes unmarked

Left over from [E1](bug-E1-a-cut-off-node-answers-for-ever.md). **Open.**

- **How it shows:** two nodes are cut apart, each with a vehicle, and the operator vouches on one side. The other node goes on answering its vehicle, which sees a pedestrian. The first side's scenes lack her, and are neither degraded nor truncated. With no vouch they stay marked.
- **Cause:** a member that is in every quorum needs no lease, since the region can't go on without it. A vouch makes it go on.
- **Fix:** none was tried. A lease would end all scenes 8 s after either of two nodes stops. The other way is to mark scenes until the member that was passed over is heard from or revoked.
- **Test:** `test_scenes_are_marked_while_the_other_member_answers_beyond_a_cut` in tests/live/test_open_lone_nodes.py, expected to fail.
