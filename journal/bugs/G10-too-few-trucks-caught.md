# G10: too few hidden trucks are caught in 3 s

Found by a review of 0.4.0's figures and code.

**How it showed.** [Detection](../../docs/detection.md) has the figures.

**Cause.** A miss in a doubtful view looks like an honest one. [Trees over runs](../trees-over-runs.md) has what was tried.

**Fix.** Still open. [Heights and onsets](../heights-and-onsets.md) catches about as many as before with far fewer false flags. It and [Evidence across runs](../evidence-across-runs.md) have the attempts.
[Two judges on one recording](../two-judges-on-one-recording.md) wins back 6 points on flatland with a lower van, and has the comparison with 0.3.0 and a refit with 25 more cues.

**Test.** `test_hidden_trucks_are_caught_in_time` in `tests/live/test_open_rates.py`, expected to fail.
