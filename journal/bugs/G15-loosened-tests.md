# G15: tests of the judge were loosened

Found by a review of 0.4.0's figures and code.

**How it showed.** `PlainLiars` asks 90% of hidden trucks where it asked 95%. Cases in `tests/calibrate` and `runs_test` were weakened too, and are not yet restored.

**Cause.** The judge of 0.4.0 did not meet them.

**Fix.** Every case is back. `PlainLiars` asks 95% and passes, and a vanishing pedestrian is caught in 3 s. Calibration again must lengthen a limit where open views fail, and catch nobody
at odds of 3 nats. The first of those is restated for today's sweep. Three cases fail, and are marked so:

- `ACarThatEveryVehicleKeepsLosingMayBeLostForLonger` in `tests/fusion/runs_test.cpp` gets 3.5 s of the 4 that it asks. No limit follows one object's flicker.
- `TimesAHiderByHowGoodTheOpenViewsAre` in `tests/calibrate` asks that middling odds be slower, and a plain view is as quick.
- `test_an_inventor_cannot_write_its_own_excuse` with an unknown class. Such a phantom is like the clutter that only some makes list, which other tests demand be left alone.

**Test.** `PlainLiars.AreNearlyAllCaughtWithinThreeSeconds` in `tests/scripted_liars/scripted_liars_test.cpp`, and those above.

**Whether the newer tests bite.** Each of 18 rules of the judge and of `calibrate` was switched off in turn, and a test failed each time. `AnUnknownSpeedIsNoFastPassing` first had to be given a truck that moves.
