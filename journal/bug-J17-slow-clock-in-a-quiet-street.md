# J17: a slow clock gets the only moving car flagged

Found by a tester of 0.4.0.

**How it showed.** Its clock was 0.25 s slow, at 50 km/h among standing cars.

**Cause, from reading.** `choose_clock` leaves out the best supported object, so one mover never proves a slow clock.

**Fix.** None yet.

**Test.** `test_a_slow_clock_in_a_quiet_street` in `tests/live/test_open_honest.py`, expected to fail.
