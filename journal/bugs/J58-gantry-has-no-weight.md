# J58: a sensor above a lane has no weight while a car waits under it

Found by a tester of 0.4.0.

**How it showed.** It hung 6 m up, and gave that height.

**Cause.** The test for a box over a sensor ignored height.

**Fix.** No box blinds a roadside sensor that is above it. A vehicle's sensor keeps the old test, since generated vehicles that drive through each other are blind
whatever their heights.

**Test.** `test_a_sensor_above_a_waiting_car` in `tests/live/test_sight.py`.
