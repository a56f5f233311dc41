# FA4: a train on a level crossing is not in that road's scenes

Found by a review of 0.6.0.

**How it showed.** A train of 260 m, whose centre was nearer to the next road, was in none of 92 unmarked scenes of the road that it blocked.

**Cause.** Scenes, neighbours' views and unbound senders' objects all went by a box's centre.

**Fix.** A box of 7 m or more is in every area that its ground meets (`Area::meets`), and a report reaches as far as its boxes do. Areas overlap by more than half of anything shorter.
Misses still travel by the centre, so a region that does not track the centre shows the box as unverified.

**Test.** `test_a_train_is_in_the_scenes_of_a_road_just_if_it_reaches_there` in tests/live/test_long_boxes.py.
