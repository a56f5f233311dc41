# J16: the hider of the farthest object is never caught

Found by a tester of 0.4.0.

**How it showed.** It listed eight things within 22 m, and hid a truck in plain view at 35 m.

**Cause.** Any list was taken to have been cut at its second farthest object, for want of room, and nothing beyond was in plain view.

**Fix.** A list has room for 10 objects (20 until YJ2), or for as many as its sender has listed before. Its end excuses nothing if all that witnesses see beyond it would have fitted,
and is no more than half of what it lists. See [Excuses for a miss](../excuses-for-a-miss.md).

**Test.** `test_the_hider_of_the_farthest_object`, `test_the_hider_of_the_farthest_of_forty_objects` and `test_a_full_list_excuses_what_lies_beyond_its_end`
in `tests/live/test_sight.py`.
