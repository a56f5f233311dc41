# RD2: `status --wait` returns 0 while two followers can't reach each other

Found by a tester of the fixes.

**Promise.** Once `status --wait` returns 0, any one node may stop.

**How it showed.** Three nodes serve a city of one region. The link between the two followers has been cut for 5 s. `status --wait` returns 0 and names no
trouble. The leader is stopped with SIGTERM, and the region is not served while the cut lasts. It showed in every run.

**Control.** With no cut the region is served on. With two or six regions, one of the two nodes leads a region, and the wait rightly gives 1.

**0.4.0** has it, with six regions too. This is what is left of [M4](m4-wait-passes-a-cut-off-node.md).

**Cause.** `view_of` (src/tools/admin/survey.cpp) learns only whether each member is in touch with the leader. Nothing asks whether those that
would remain are in touch with each other, so a cut is seen only if one of its ends leads a region that has the other.

**Fix.** A question for its status makes a follower greet the members that it has not heard in the last 250 ms. A survey wants each two working
replicas to have heard each other since 250 ms before it began, and asks again for about a second until they have. A pair that has not is named as
a trouble, and its region is not settled. The guard of `revoke` and `nodes replace` had the same blind spot, and now wants a member that reaches a quorum.

**Cost.** Most surveys take two questions in place of one, and a second more during a cut. Nodes that nobody asks send nothing more.

**Tests.** `FollowersThatDoNotBothHearEachOtherCannotSpareTheirLeader` in `tests/admin/survey_test.cpp`, and
`test_the_leader_may_go_only_while_its_followers_reach_each_other` in `tests/live/test_quorum_guards.py`.
