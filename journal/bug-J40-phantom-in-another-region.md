# J40: a phantom in another region is never held against its sender

Found by a tester of 0.4.0.

**How it showed.** It was 400 m down the road, and was refuted there.

**Cause, from reading.** The holder makes no look for a claim outside its area, and the neighbour that refutes it sends nothing back.

**Fix.** None yet.

**Test.** `test_a_phantom_far_down_the_road` in `tests/live/test_open_excuses.py`, expected to fail.
