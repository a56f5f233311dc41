# G18: the cumulative sum promotes nothing, and a pair's Beta gathers no evidence

Found by a review of 0.4.0's figures and code.

**How it showed.** By reading the code. It shows as G11.

**Cause, from reading.** A pair's score is a formula of its latest run.

**Fix.** None yet.

**Test.** `test_a_truck_that_is_hidden_once_a_second` in `tests/live/test_open_rates.py`, expected to fail.
