# G12: a catch has no slack for a fault

Found by a review of 0.4.0's figures and code.

**How it showed.** A phantom car took 3.3 s behind a delay of 400 ms.

**Cause, from reading.** The limits use nearly all of the 3 s.

**Fix.** None yet.

**Test.** `test_a_phantom_car_behind_a_slow_uplink` in `tests/live/test_open_rates.py`, expected to fail.
