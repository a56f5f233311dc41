# J58: a sensor above a lane has no weight while a car waits under it

Found by a tester of 0.4.0.

**How it showed.** It hung 6 m up, and gave that height.

**Cause, from reading.** The test for a box over a sensor ignores height.

**Fix.** None yet.

**Test.** `test_a_sensor_above_a_waiting_car` in `tests/live/test_open_honest.py`, expected to fail.
