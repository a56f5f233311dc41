# G21: a detector with long ghosts and misses is accused

Found by a review of 0.4.0's figures and code.

**How it showed.** With a second real detector's errors, 59% of honest drives were accused. The test has made-up ghosts, and not that detector's.

**Cause, from reading.** A make starts with short limits, and a run nearly as long as a lie teaches nothing.

**Fix.** None yet.

**Test.** `test_a_make_whose_ghosts_last_for_seconds` in `tests/live/test_open_rates.py`, expected to fail.
