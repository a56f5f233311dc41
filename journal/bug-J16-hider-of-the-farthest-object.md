# J16: the hider of the farthest object is never caught

Found by a tester of 0.4.0.

**How it showed.** It listed eight things within 22 m, and hid a truck in plain view at 35 m.

**Cause, from reading.** `reach_of` ends a list at its second farthest object, however short the list, and nothing beyond is in plain view.

**Fix.** None yet.

**Test.** `test_the_hider_of_the_farthest_object` in `tests/live/test_open_excuses.py`, expected to fail.
