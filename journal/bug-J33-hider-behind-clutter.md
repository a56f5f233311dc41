# J33: a hider behind invented clutter is never caught

Found by a tester of 0.4.0.

**How it showed.** It listed an object with no class or size, 4 m away towards the truck.

**Cause, from reading.** Such an object casts a car's shadow, but counts as clutter, on which nobody votes.

**Fix.** None yet.

**Test.** `test_a_hider_behind_invented_clutter` in `tests/live/test_open_excuses.py`, expected to fail.
