# J32: a hider that leaves a speck is never caught

Found by a tester of 0.4.0.

**How it showed.** It listed 30 cm of clutter just beyond the truck's end.

**Cause, from reading.** `find_moves` takes the speck for the truck and drops the miss. Witnesses don't vote on clutter, so the move has no strength.

**Fix.** None yet.

**Test.** `test_a_hider_that_leaves_a_speck` in `tests/live/test_open_excuses.py`, expected to fail.
