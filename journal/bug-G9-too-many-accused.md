# G9: too many honest vehicles are accused

Found by a review of 0.4.0's figures and code.

**How it showed.** [Detection](../docs/detection.md) has the figures.

**Cause.** Honest runs of errors overlap with lies in length and strength. [Trees over runs](trees-over-runs.md) has what was tried.

**Fix.** Still open. The rates hardly moved. [Evidence across runs](evidence-across-runs.md) has the attempts.

**Test.** `test_under_two_in_a_hundred_honest_vehicles_are_accused` in `tests/live/test_open_rates.py`, expected to fail.
