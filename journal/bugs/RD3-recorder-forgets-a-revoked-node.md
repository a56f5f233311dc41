# RD3: `record` loses reports in silence if their node is revoked while it is stalled

Found by a tester of the fixes.

**Promise.** A recorder that falls behind or loses a link says how many reports it lost, or names the node, and exits with 1.

**How it showed.** The recorder is suspended for 17 s, near the end of which the region's leader is revoked. It writes 701 of 1,540 answered reports,
says nothing of the rest, and exits with 0. It showed in every run.

**Control.** With no revocation it exits with 1. So it does if the leader is killed and restarted instead.

**0.4.0** has it, with or without the revocation. This is what is left of [U1](U1-record-loses-reports.md).

**Cause.** `survey` (src/tools/console/recorder.cpp) leaves revoked nodes out of the silent ones. The recorder learns of the revocation as it wakes, so
the node is never doubted, though it served during the stall and will never give its count. From reading, `nodes replace` does the same.

**Fix.** A node that was revoked since every region was last heard is doubted as a silent one is. With that alone the test still failed once, for a cause that was not traced. Two races that could do it
are closed: a survey now counts from when it was asked, and only a whole answer ends a doubt.

**Test.** `test_a_stalled_recorder_owns_up_to_its_loss` in `tests/live/test_lost_feed.py`.
