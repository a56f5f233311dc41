# J50: a car that sees far ahead and a short way all round is flagged

Found by a tester of 0.4.0.

**How it showed.** It truly claimed 20 m all round, listed what it saw ahead too, and was blamed for a lorry to its side.

**Cause, from reading.** `reach_of` widens the range and the field each without regard to the other.

**Fix.** None yet.

**Test.** `test_a_car_that_sees_far_ahead_and_a_short_way_all_round` in `tests/live/test_open_honest.py`, expected to fail.
