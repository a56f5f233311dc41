# G15: tests of the judge were loosened

Found by a review of 0.4.0's figures and code.

**How it showed.** `PlainLiars` asks 90% of hidden trucks where it asked 95%. Cases in `tests/calibrate` and `runs_test` were weakened too, and are not yet restored.

**Cause, from reading.** The judge of 0.4.0 did not meet them.

**Fix.** `PlainLiars` asks 95% again, and passes since the fix of G23. The other cases are still open.

**Test.** `PlainLiars.AreNearlyAllCaughtWithinThreeSeconds` in `tests/scripted_liars/scripted_liars_test.cpp`.
