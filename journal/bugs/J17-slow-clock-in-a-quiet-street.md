# J17: a slow clock gets the only moving car flagged

Found by a tester of 0.4.0.

**How it showed.** Its clock was 0.25 s slow, at 50 km/h among standing cars.

**Cause, from reading.** `choose_clock` leaves out the best supported object, so one mover never proves a slow clock.

**Fix.** Among standing things only the vehicle's own body shows a wrong clock. If two witnesses see a vehicle that moves as it does, ahead of or behind its claimed place,
`time_by_own_body` (tracker/align.cpp) takes the lead that joins the two, provided that the whole list then has more support.

**Tests.** `test_a_slow_clock_in_a_quiet_street` in tests/live/test_honest_senders.py, and `test_the_only_car_that_moves_may_misdate_its_reports` in tests/live/test_motion.py.
