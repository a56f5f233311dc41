# J38: a hider that stops its clock is never caught

Found by a tester of 0.4.0.

**How it showed.** It reported every 1.5 s, with dates a minute ahead and a millisecond apart. Its run grew by a millisecond for each report.

**Cause and fix.** As for [J3](J3-swinging-dates.md). It is now caught at the same instant as with a clock that runs.

**Test.** `test_a_rare_sender_gains_nothing_by_stopping_its_clock` in `tests/live/test_false_dates.py`.
