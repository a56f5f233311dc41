# NJ7: two narrow cars that stand abreast are shown as one

Found by a tester of the judge's last fixes. It is new with the fix of [KV1](KV1-one-double-listing-frees-a-liar.md), and needs nearly exact sensors.

**Promise.** An object is never silently dropped (B7). The manual merges two listings only where there is no room for both, though it also counts a sighting as shown by any object within 3.6 m.

**How it showed.** Seven exact vehicles each list two cars of 2.5 by 1.2 m, whose centres are 1.6 m apart, with 0.4 m between their sides. All 122 scenes have one verified car, in two runs on three nodes.
In `replay` it is so for two cars without a size at 1.5 m, and in a third of the scenes with noise of 0.03 m. With 0.08 m both are shown.

**Controls.** Both are shown at 1.9 m, or by the program from before the fix.

**Cause,** from reading. `are_one_vehicle` in src/service/tracker/repeats.cpp takes any two within the family's `merge_m` for one, even if their measured boxes don't touch.

**To repeat.** Stand the seven on a ring of 22 m, and the two cars at (0, 0) and (0, 1.6), heading east.

**Fix.** Where both sightings have a width and a heading, their boxes must overlap. The tester's script passes.

**Test.** `DoubleListingsTest.SoDoNarrowCarsWhoseBoxesDoNotTouch` in tests/region/double_listings_test.cpp, which failed without the fix.
