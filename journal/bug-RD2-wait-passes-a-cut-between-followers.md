# RD2: `status --wait` returns 0 while two followers can't reach each other

Found by a tester of the fixes.

**Promise.** Once `status --wait` returns 0, any one node may stop.

**How it showed.** Three nodes serve a city of one region. The link between the two followers has been cut for 5 s. `status --wait` returns 0 and names no
trouble. The leader is stopped with SIGTERM, and the region is not served while the cut lasts. It showed in every run.

**Control.** With no cut the region is served on. With two or six regions, one of the two nodes leads a region, and the wait rightly gives 1.

**0.4.0** has it, with six regions too. This is what is left of [M4](bug-m4-wait-passes-a-cut-off-node.md).

**Cause.** `view_of` (src/tools/admin/survey.cpp) learns only whether each member is in touch with the leader. Nothing asks whether those that
would remain are in touch with each other, so a cut is seen only if one of its ends leads a region that has the other.

**Fix:** none yet.

**Test.** `test_a_node_may_go_once_the_wait_has_returned_0` in `tests/live/test_open_guards_and_feeds.py`.
