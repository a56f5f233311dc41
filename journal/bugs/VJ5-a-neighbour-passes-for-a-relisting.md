# VJ5: a car in the next lane passes for one that is listed again

Found by a tester of fixes, after 0.6.0. It is a regression of 2ce983ca, the fix of VH8.

**Promise.** Every object that a sender lists is in the scenes, within 3.6 m, or they are marked truncated.

**How it showed.** A bound sender drives at 50 km/h, and its lists take four CPMs, 25 ms apart. It numbers each part's objects anew. Of two cars abreast, 3.8 m apart, the one in the last part was in none of 60 scenes, and none was marked.
At 80 km/h, 15 ms between parts was enough for 46 of 60. With distinct ids, or before that commit, it is in all. `convert` too gives the id 0 to every object of a recording that has none.

**Cause, from reading.** `Parts::is_new` allows an object of a known id the sum of both speeds, in any direction, and 20 m/s of noise. That is 4.7 m after 75 ms, though parts of one date are of one instant, and these cars keep pace with their sender.

**Fix.** Movement counts only along the object's own velocity, or that relative to its sender. A sender that gives one id to two objects of a date that are 15 m apart has its ids ignored for 5 s.

**Test.** `test_a_car_in_the_next_lane_with_an_earlier_parts_id_is_shown` in tests/live/test_open_renumbered_parts.py.
