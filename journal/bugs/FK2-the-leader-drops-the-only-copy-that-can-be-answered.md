# FK2: the leader drops the only copy of a report that can be answered

Found by CI, which failed `test_the_crowd_is_served_while_its_fronts_are[unheard by the vehicles]` now and then, and traced by a tester on 0.7.0.

**How it showed.** As [FK1](FK1-a-follower-drops-a-crowd-that-lost-its-fronts.md) did, but the reports still reach the fronts, and only their answers are lost. 64 to 84% of scenes were fresh.

**Cause.** The original is answered through a front that the vehicle can't hear, so only its copy is of use. `ReportQueue::take` dropped a copy that crossed its original's answer if it had waited 20 ms, which was meant to show a backlog. One short stall is enough for that.

**Fix.** Such a copy is dropped only after 60 ms, or after 20 ms in a lane that is overloaded, as before. A leader can't tell a vehicle that is impatient from one that is deaf, so this is still a bound: behind a longer backlog the copy is lost.

**Options.** Never dropping it served no more vehicles in the simulator, with stalls of 20 or 35 ms. It made a crowd with no fronts miss 710 reports at a takeover, against 508 with 60 ms and 428 with 20 ms (`takeover_bench 2.2 4`).

**Tests.** `ReportQueue.AShortStallCostsNoCopyItsAnswer` and `CrowdedRegion.ASlowLeaderAnswersTheCopiesWhileBothFrontsAnswersAreLost`. The second missed 930 to 1,500 reports a second without the two fixes.

**Cost.** FK1's entry has that of both.
