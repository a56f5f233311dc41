# XC5: a planned handover gets a phantom verified, if its deniers report slowly

Found by an independent tester.

**The promise.** Stopping a node never makes an answer wrong. Colluders can deceive only where they outnumber the honest witnesses, and senders at 1 to 5 Hz are understood.

**How it showed.** Three vehicles invent a pedestrian, and report ten times a second. Five honest ones, which report once a second, see that she is not there, and she is `refuted`. The leader gets SIGTERM and
hands over. Half a second later she is `verified`, with an existence of up to 0.84, and she is so again for half a second after the honest vehicles' first reports. It showed in every run.

**Control.** With no handover she is never verified.

**Cause,** from reading the code. Votes are not saved, so a new leader has only those of the quick senders until the slow ones report. `Region::work` knows that, by `relisted_by_`, but only marks scenes truncated, and
`weigh_existence` and `is_borne_out` go by the votes that are there. `Tracker::locate` also takes a sender that it has not met for one at 10 Hz, so a slow witness's first vote has weight for only 260 ms.

**Fix.** A witness that the new leader has yet to hear, or whose first vote has lapsed, is [an absentee](XC4-witnesses-cut-off-with-a-follower.md). Its second report's vote stands for the one gap that is known.

**Tests.** `OwnWitnessesTest.NorUntilANewLeaderHasHeardItsSlowDeniers`, and `test_a_handover_does_not_get_a_phantom_verified_whose_deniers_are_slow` in tests/live/test_cut_witnesses.py.
