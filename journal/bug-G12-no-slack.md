# G12: a catch has no slack for a fault

Found by a review of 0.4.0's figures and code.

**How it showed.** A phantom car took 3.3 s behind a delay of 400 ms.

**Cause.** The limits use nearly all of the 3 s.

**Fix.** In part. A flawless vehicle's limits are at most 2.3 s (G19). That takes five other groups, so the case that showed it, with three witnesses, still takes 3.3 s. Other makes have no more slack: on the simulator 1.4% are accused at today's limits, and shorter ones would spend the rest of the 2%.

**Test.** `test_a_phantom_car_behind_a_slow_uplink` in `tests/live/test_clear_views.py`. `test_a_phantom_car_behind_a_slow_uplink_among_few` is expected to fail.
