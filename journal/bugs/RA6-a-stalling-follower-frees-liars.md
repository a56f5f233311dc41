# RA6: a follower that keeps stalling, and cars that keep parking, free a liar for good

Found by a tester of 0.6.0.

**How it showed.** No flag came in 40 s, and the liar kept its weight.

**Cause.** Each stall may be a cut, so each car that parks is a missing witness for 10 s. At 20 m/s, two of them were always within reach.

**Fix.** RA1's bound on how far they can have come gets the liar flagged.

**What failed.** Taking the weight of any vehicle whose run only doubt keeps from convicting. It is committed and undone. In a cut, the honest minority lost its weight too, and beside a stopped region two hiders then got a real person refuted.
It would need a vote that counts a head and has no weight, in neighbours' views too.

**Left.** A liar keeps its weight while cars keep parking within sight of its lie, and beside a stopped region for as long as that is stopped (RA2).

**Not done.** Forgetting the silent whenever the follower answers again would convict an honest minority in a cut that comes and goes.

**Test.** `ThoseThatStoodStillTakeTimeToComeNear` in tests/region/doubt_test.cpp. `ALiarThatOnlyDoubtSparesHasNoWeight` there is expected to fail.
