# AV9: where lists give no sizes, honest vehicles are flagged for hiding trucks

Found by a tester of the clients and connectors.

- **Promise:** under 2% of honest vehicles are flagged (promise 5), and "doubt about a box never counts against anyone" (docs/trust-method.md). An object's `length`, `width` and `height` are optional (docs/file-formats.md).
- **How it shows:** `town.toml` with no liars, on seeds 1 to 36, has 8 false flags in 72 hours of driving, and 1 is for a hidden truck. With only the objects' sizes left out it has 16, and 11 are for hidden trucks. That is 3.7% in ten minutes, where it was 1.9%.
  Seeds 9, 12 and 31 go from none to two each. On a live node, seed 12 flags the same two vehicles as `replay` does.
- **Control:** the same recordings with their sizes give no flag on those seeds. Leaving out velocities, the vehicle's own size or its own heading does not raise the count.
- **Cause:** `kLargestUnmeasured` in src/service/trust/occluders.cpp makes an unmeasured car at most 1.5 m high, which is its usual height and is below a car's sensor. A van is 1.7 to 2.25 m high, so a truck behind one seems to be in view.
  On six seeds that had nine such flags, taking the sizes from trucks alone gave none, and from all but trucks gave two. So the truck's own assumed box matters too.
- **Fix:** a car whose height no two witnesses give casts the shadow of a van, as [BO2](BO2-lists-without-heights-are-flagged.md) describes. On seeds 1 to 36 there are now 6 flags without sizes, none of them for a hidden truck, and 10 with them.
- **Cost:** without sizes, 68 of 78 hidden trucks are caught in 3 s, where 73 were. It also cost flatland 9 points, so [the van is lower](../two-judges-on-one-recording.md#the-van) for a make that seldom loses objects behind cars.
- **Test:** `test_honest_traffic_among_vans_of_unknown_height_is_not_flagged` in tests/live/test_missing_fields.py.
- **To repeat:** simulate `town.toml` without its `[[liars]]` on seed 12, remove each object's `length`, `width` and `height`, and `replay` or `drive` it.
