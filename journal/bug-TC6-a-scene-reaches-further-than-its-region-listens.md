# A scene reaches further than its region listens, so a cut link drops objects unmarked

Found by a tester of 0.4.0.

**The promise.** Every object in a report appears within 100 ms in every other scene that covers it, or that scene is marked truncated. A region expects
reports from as far as the longest range that its own vehicles have lately claimed.

**How it showed.** Two parallel roads of two regions lie 270 m apart, and every vehicle on both claims a range of 150 m. The link between the two leaders is
cut. A vehicle then sets out on one road, and reports a pedestrian 147 m away, who is nearer to the other. That road's scenes lack her for as long as the cut lasts,
and none is marked. It showed in 3 runs of 3. It showed once more with the default range of 80 m, roads 300 m apart, and a sender 110 m from its road.

**Control.** With no cut the scenes have her. With roads 100 m apart and a cut, they are all marked.

**Cause,** from reading the code. `Neighbours::listen_as_far_as` and `regions_around` (region/neighbours.cpp) measure from the region's roads, and take a scene to
end `kSceneMarginM` from them. A scene also holds all that is nearest to its segment, up to 1 km away. This is not the documented limit for a sensor that
sees further than those around it, and the same sum is used for an enrolled `min_range_m`.

**Fix:** none yet.

**Test.** `test_a_scene_is_marked_when_a_road_that_sees_into_it_is_cut_off` in tests/live/test_open_core_cuts.py.
