# J59: a roadside sensor is flagged for its blind circle

Found by a tester of 0.4.0.

**How it showed.** A car stopped within 8 m of the pole's foot.

**Cause, from reading.** A sender answers for everything from 1 m out.

**Fix.** None yet.

**Test.** `test_a_car_that_stops_under_a_pole` in `tests/live/test_open_honest.py`, expected to fail.
