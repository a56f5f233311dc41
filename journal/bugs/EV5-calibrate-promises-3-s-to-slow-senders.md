# EV5: a liar that reports once a second takes 4 to 5 s to catch, and `calibrate` says under 3

Found by a tester of the clients and connectors.

**How it showed.** For 90 vehicles at 1 Hz, `calibrate` printed 2.4 s for a hidden truck, 2.6 s for a phantom pedestrian and 2.4 s for a moved car, with no warning.
With that model, `replay` and `check` caught 0 of 10, 2 of 11 and 0 of 15 in 3 s, with medians of 4.1, 5.0 and 4.1 s. The built-in model is as slow. At 2 Hz it was 10 of 10, 11 of 11 and 13 of 15.
It also counted 180 minutes of driving as 89.

**Promise.** `calibrate` prints each lie's time to catch, and warns if a promised one takes over 3 s (X21). A steady liar is caught within 3 s (D1). Neither docs/promises.md, docs/detection.md nor the
known issues make an exception for a slow sender, though BP1 mentions 7 s.

**Cause.** A report stands for at most 0.5 s, so at 1 Hz a run grows at half speed. `time_to_catch_s` always tells its lie at 10 Hz, whatever the make's rate is.

**To repeat.** EV3's junction with `sensors.seed = 2` and `sensors.rate_hz = 1`. Calibrate on `--seed 7 --duration 120`, and score seeds 50 to 53, of 25 s, with four liars of each kind.

**Fix in `calibrate`.** It measures each vehicle's median interval, and the time that the judge let such a report stand for. It tells its lies at the pace of the make's slowest tenth, prints that rate, and
warns if the make reports too seldom. Driving time is the time between reports, up to 6 s. Mean intervals failed: gaps made a 10 Hz make one of 8.6 Hz, and earned it a warning.

With the judge's fix for slow senders (EC4), the tester's fleet is told 2.2 s for a hidden truck and a moved car, and the medians are 2.1 s. A phantom takes 3.1 s, and was first printed as 2.2 s,
since slow witnesses need one more interval to deny it. That wait is now counted, so it is printed as 3.1 s, with a warning. Only 4 of 11 such phantoms are caught within 3 s.

**A lead, not followed.** A recording holds no enrolled sensor profile, so `calibrate` and `replay` give every vehicle the default one. No wrong model has been shown to come of it.

**Tests of that.** `Calibration.TimesASlowMakeAtItsOwnRateAndCountsAllItsDriving` and `Pace` in tests/calibrate/calibrate_test.cpp.
