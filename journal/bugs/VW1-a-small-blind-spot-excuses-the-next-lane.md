# VW1: a small blind spot excuses a truck in the next lane

Found by a tester of fixes, after 0.6.0. It is a regression of e1335866, the fix of VH9, which was the worse bug.

**Promise.** A sender answers for the ground that its sensors' shapes cover, and a hider is down-weighted within 3 s.

**How it showed.** A standing CPM sender declares a blind circle of 2.1 m about itself. It hides a 10 m truck, or a person, whose centre is 3.6 m to its side and who is wholly outside the circle. It was not flagged in 7 s.
With a circle of 1.9 m the truck's hider is flagged, and before that commit both were.

**Cause, from reading.** Near its sender, `is_told_by_ground_alone` leaves a miss to the ground. That rounds the circle up to 3 m, `kRangeMarginM` adds a metre, and only the object's centre is asked about.

**Not fixed.**

**Test.** `test_a_hider_of_a_truck_in_the_next_lane_is_flagged_despite_a_small_blind_spot` in tests/live/test_open_ground_edges.py, expected to fail.
