# U11: `calibrate` fits a fleet of one group from no evidence

Found by a tester of 0.4.0.

**How it showed.** It wrote a model, printed the best times and gave no warning.

**Cause.** It asks only for time driven, and never counts witnessed samples.

**Fix.** Only driving with an object in range that two other groups see counts towards the ten minutes. With less, it writes no model and says why.

**Test.** `test_calibrate_does_not_pass_a_fleet_with_no_independent_witness` in `tests/live/test_new_fleet.py`.
