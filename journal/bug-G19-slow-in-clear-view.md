# G19: with exact sensors, many liars in clear view are late

Found by a review of 0.4.0's figures and code.

**How it showed.** 51 of 115 were late or never caught.

**Cause, from reading.** Limits never fall below the built-in ones, some of which are over 3 s.

**Fix.** None yet.

**Test.** `test_a_rider_that_is_hidden_in_clear_view` in `tests/live/test_open_rates.py`, expected to fail.
