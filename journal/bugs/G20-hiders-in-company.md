# G20: a pedestrian's hider is slow to be caught among other hiders

Found by a review of 0.4.0's figures and code.

**How it showed.** It took 2.7 s alone, and 5.4 s beside three more.

**Cause.** The hiders' misses taught the judge that their make loses people, until they were flagged.

**Fix.** While a vehicle has one or two undecided runs of misses in the open, the census keeps its earlier count of such misses. A flag removes its voice, and a run that ends without one is counted.

**Test.** `test_a_pedestrians_hider_among_other_hiders` in `tests/live/test_clear_views.py`.
