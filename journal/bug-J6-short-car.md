# J6: a car under 2.7 m long is flagged

Found by a tester of 0.4.0.

**How it showed.** It gave its true length, and was blamed for calling itself a motorcycle.

**Cause, from reading.** Its own class is guessed from its length, and the guess is judged.

**Fix.** None yet.

**Test.** `test_a_short_car` in `tests/live/test_open_honest.py`, expected to fail.
