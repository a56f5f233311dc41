# U11: `calibrate` fits a fleet of one group from no evidence

Found by a tester of 0.4.0.

**How it showed.** It wrote a model, printed the best times and gave no warning.

**Cause, from reading.** It asks only for time driven, and never counts witnessed samples.

**Fix.** None yet.

**Test.** `test_calibrate_does_not_pass_a_fleet_with_no_independent_witness` in `tests/live/test_open_rates.py`, expected to fail.
