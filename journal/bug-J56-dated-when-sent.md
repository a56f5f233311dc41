# J56: a car that dates its lists when it sends them is flagged

Found by a tester of 0.4.0.

**How it showed.** Its dates were 0.25 s after its measurements, at 50 km/h.

**Cause, from reading.** `choose_clock` tries only a slow clock, and a refit's gates don't reach 3.5 m.

**Fix.** None yet.

**Test.** `test_a_car_that_dates_its_lists_when_it_sends_them` in `tests/live/test_open_honest.py`, expected to fail.
