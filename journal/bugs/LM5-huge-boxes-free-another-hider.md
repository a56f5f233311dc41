# LM5: a flagged vehicle's huge boxes free another hider

Found by a tester of 0.7.0.

**How it shows.** One vehicle lists trucks of 1,500 m by 1,500 m, the largest legal size, and is flagged. Another then hides a real truck before four witnesses, and keeps its weight with no flag for all of 25 s. If the boxes are 18 m long, it is caught.

**Cause, as read.** `look_for_lone_train` in fusion/wholes.cpp excuses the miss of a long box that holds any listed car, so nobody denies the box. `matter_of` in sight/occluders.cpp then lets it spoil plain views, though its only lister has no weight.

**Not fixed.**

**Test.** `test_a_flagged_vehicles_huge_boxes_excuse_no_other_hider` in tests/live/test_open_excused_liars.py, which is expected to fail. Its control passes.
