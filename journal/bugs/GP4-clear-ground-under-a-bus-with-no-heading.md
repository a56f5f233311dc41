# GP4: ground is clear under a standing bus that is listed with no heading

Found by a tester of 0.8.0's clients and connectors.

**Promise.** Nothing is clear under an object that is not refuted, and a cell counts only witnesses that list nothing there.

**How it showed.** A bus of 12 m stands across the road. Four witnesses list it with its size and without the optional `heading`. The scene guesses that it lies along their own way, and does not call that borne out.
The ground 5 m from its centre, under the real bus, is clear in all 55 unmarked scenes. With the heading it is clear in none.

**Cause.** `SegmentCount::erase` and `Surroundings::gather` use the guessed heading as if it were known. `erase_own_sightings` does allow for a box with no axis, but only for sightings that are refuted or apart from their tracks.

**Fix.** A box whose heading is in doubt counts as a square of its length. Its cells are erased so unless its heading is borne out or it moves at over 3 m/s, and it casts such a shadow if its track has no heading.

**Test.** `test_no_ground_is_clear_under_a_standing_bus_that_is_listed_with_no_heading` in tests/live/test_open_positions_and_ground.py, which fails without the fix.

**Cost.** Less ground is clear beside such objects: up to 6 m from the middle of a bus. A witness within the square of a tall one clears nothing.
