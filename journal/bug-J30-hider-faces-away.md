# J30: a hider that faces away is never caught

Found by a tester of 0.4.0.

**How it showed.** It claimed 359 degrees of view, and a heading that put the truck in the last one.

**Cause, from reading.** The edge of a field is not judged, so wide a field can't be widened, and a vehicle's own heading is never judged.

**Fix.** None yet.

**Test.** `test_a_hider_that_faces_away` in `tests/live/test_open_excuses.py`, expected to fail.
