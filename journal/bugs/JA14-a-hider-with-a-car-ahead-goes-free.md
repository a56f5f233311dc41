# JA14: the hider of a wholly visible truck goes free if a car stands ahead

Found by a tester of 0.6.0.

**How it showed.** No flag came in 30 s, with exact sensors.

**Cause.** Once a make was known to lose anything that is half hidden, 88% of a truck had to show past a margin of 0.8 m round every vehicle. Here 73% did.

**Fix.** A make that is seen never to slip gets no margin for a truck. For any other, the margin round a vehicle under half the truck's height only slows the run, to about 3.5 s.

**What failed.** Slowing in place of stopping for every margin, and for unconfirmed boxes, accused 15 of raycast's 1,374 honest vehicles and not 13. It caught 67% of hidden trucks in 10 s, and not 60%.

**Test.** `test_a_truck_is_hidden_with_a_car_ahead_in_the_next_lane` in tests/live/test_plain_lies.py.
