# VA5: a crop is centred behind its vehicle

**Found** by a tester of the library. At 25 m/s, with lists 250 ms old, 40 of 70 scenes that were cropped to 40 m lacked a person within that.

**Cause.** The window was centred on the report's place, though the scene is of a later time.

**Fix.** It is placed when the scene is cut, where the report's speed and heading lead. If either is unknown, it is widened by as far as the vehicle may have gone.

**Test.** `test_a_crop_is_round_the_vehicle_as_it_is_in_the_scene`.
