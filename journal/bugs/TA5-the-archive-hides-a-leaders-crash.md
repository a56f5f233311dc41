# TA5: the archive hides a leader's crash

Found in 0.6.0 by a tester of the operator's tools.

**How it showed.** A leader restarted while the archive was stalled. Its scenes were gone, and there was no hole.

**Cause.** Holes came from signs of loss, such as a segment's scenes from two epochs. A quiet road gave none.

**Fix.** The burden of proof is turned round. `HoleFinder` calls a region's time whole only if each epoch had a known leader, whose count came before and after from one run, with none missing.

**Test.** `tests/console/hole_finder_test.cpp`, and `test_what_a_leader_lost_while_the_archive_was_stalled_is_a_hole` in `tests/live/test_archive.py`.
