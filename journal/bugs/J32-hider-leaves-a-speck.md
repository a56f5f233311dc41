# J32: a hider that leaves a speck is never caught

Found by a tester of 0.4.0.

**How it showed.** It listed 30 cm of clutter just beyond the truck's end.

**Cause.** `find_moves` takes the speck for the truck and drops the miss. Witnesses don't vote on clutter, so the move has no strength.

**Fix.** A sighting that is plainly wrong for the object, and may be of another, leaves the miss standing. A short box at one end of a truck is an honest guess
only if it is as wide as that end, and a box is held to the least size of its class where witnesses give no sizes. [The excuses of matching](../excuses-of-matching.md) has the measurements.

**Test.** `test_a_speck_does_not_stand_for_a_hidden_truck` and `test_a_small_box_at_one_end_does_not_stand_for_a_truck` in `tests/live/test_matching.py`.
