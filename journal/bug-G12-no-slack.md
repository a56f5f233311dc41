# G12: a catch has no slack for a fault

Found by a review of 0.4.0's figures and code.

**How it showed.** A phantom car took 3.3 s behind a delay of 400 ms.

**Cause, from reading.** The limits use nearly all of the 3 s.

**Fix.** None yet.

**Test.** `test_a_phantom_car_behind_a_slow_uplink` in `tests/live/test_open_rates.py`, expected to fail.

**A leader that dies every second** shows it too. In the fault simulator a phantom motorcycle takes 2.76 s at the median and 2.89 s at most. With such kills the median is 2.79 s, one in ten takes over 3.04 s, and the
slowest of 157 took 3.25 s. So the run loses little on its way. But no flag is published during a takeover, and one that falls on the run's last tenths of a second is enough. Only a shorter limit would leave room for it.
`OpenBugs.ALiarThatLosesItsLeaderEverySecondIsCaughtWithinThreeSeconds` in tests/faults is expected to fail.
