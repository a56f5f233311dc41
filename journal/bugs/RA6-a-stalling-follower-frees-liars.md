# RA6: a follower that keeps stalling, and cars that keep parking, free a liar for good

Found by a tester of 0.6.0.

**How it showed.** No flag came in 40 s, and the liar kept its weight.

**Cause.** Each stall may be a cut, so each car that parks is a missing witness for 10 s. At 20 m/s, two of them were always within reach.

**Fix.** RA1's bound on how far they can have come gets the liar flagged. Wherever they are, a run that only doubt keeps from convicting takes its vehicle's weight.

**Not done.** Forgetting the silent whenever the follower answers again would convict an honest minority in a cut that comes and goes.

**Test.** `ALiarThatOnlyDoubtSparesHasNoWeight` in tests/region/doubt_test.cpp.
