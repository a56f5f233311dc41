# J56: a car that dates its lists when it sends them is flagged

Found by a tester of 0.4.0.

**How it showed.** Its dates were 0.25 s after its measurements, at 50 km/h.

**Cause, from reading.** `choose_clock` tries only a slow clock, and a refit's gates don't reach 3.5 m.

**Fix.** Among standing things only the vehicle's own body shows a wrong clock. If two witnesses see a vehicle that moves as it does, ahead of or behind its claimed place,
`time_by_own_body` (tracker/align.cpp) takes the lead that joins the two, provided that the whole list then has more support.

**Tests.** `test_a_car_that_dates_its_lists_when_it_sends_them` in tests/live/test_honest_senders.py, and `test_the_only_car_that_moves_may_misdate_its_reports` in tests/live/test_motion.py.
