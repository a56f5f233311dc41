# BK5: a new leader's first scene has a misplaced truck at the prior, and not the believed one

Found by fresh seeds of the fault simulator, as seed 50000389 at cf2f8cb. It fails with [G8's](G8-fresh-seeds-fail.md) last fix switched off too.

**How it showed.** A vehicle's clock is 6.6 s ahead. A leader is paused for 0.4 s, its successor is paused 50 ms after it takes over, and the first leads again. Its first scene, marked truncated, has one truck:
1.2 m behind, at the prior, and seen 20 ms ago.

**Cause.** A postdated report was taken to be measured as it was fused. This one was a copy that had been on its way for 0.66 s, of which the request and the relay accounted for 0.2 s. A right clock would have had it refused as late.
It missed the restored track and began another. The believed track had been saved 0.61 s before, so it was not shown until it was seen again.

**Fix.** The dossier already says how postdated the vehicle's last judged report was. A report that is dated 50 ms to a second after that one, and is over 150 ms less postdated, took that much longer, and is aged so
(`delay_behind` in region/region_reports.cpp). The seed passes with this change alone.
A first form took any rise in the date, and so refused a rare sender whose clock had stopped, where it must be judged. `test_a_rare_sender_gains_nothing_by_stopping_its_clock` showed that.

**Cost.** A clock that is set back by over half a second, is still ahead, and whose dates still rise, has its reports refused as late for up to a second. A report from a right clock pays one comparison.

**Limits.** The node's clock must be confirmed, and the region must hold the dossier. Once a delayed report is judged it is the measure for the next, so the rest of a backlog under half a second old passes for prompt, as before.
By then the believed track has been found and is shown.

**Tests.** `FastClocks` in tests/region/guessed_ages_test.cpp. `HideNoDelayFromANewLeader` fails without the fix, at delays of 450 and 700 ms.
