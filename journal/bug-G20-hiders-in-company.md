# G20: a pedestrian's hider is slow to be caught among other hiders

Found by a review of 0.4.0's figures and code.

**How it showed.** It took 2.7 s alone, and 5.4 s beside three more.

**Cause, from reading.** Probably the hiders' misses teach the judge that their make loses people, until they are flagged.

**Fix.** None yet.

**Test.** `test_a_pedestrians_hider_among_other_hiders` in `tests/live/test_open_rates.py`, expected to fail.
