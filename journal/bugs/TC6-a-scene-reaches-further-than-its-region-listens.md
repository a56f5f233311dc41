# A scene reaches further than its region listens, so a cut link drops objects unmarked

Found by a tester of 0.4.0.

**The promise.** Every object in a report appears within 100 ms in every other scene that covers it, or that scene is marked truncated. A region expects
reports from as far as the longest range that its own vehicles have lately claimed.

**How it showed.** Two parallel roads of two regions lie 300 m apart, and every vehicle has the default range of 80 m. The link between the two leaders is
cut. A vehicle then sets out in a yard 110 m from one road, and reports a pedestrian 65 m away, who is nearer to the other. No scene of either road has her, for as long as the cut
lasts, and those of her own segment are not marked. It showed in 4 runs of 4. With the sender on its road, ranges of 150 m and roads 270 m apart, it did not show.

**Control.** With no cut the scenes have her. With roads 100 m apart and a cut, they are all marked.

**Cause,** from reading the code. `Neighbours::listen_as_far_as` and `regions_around` (region/neighbours.cpp) measure from the region's roads, and take a scene to
end `kSceneMarginM` from them. A scene also holds all that is nearest to its segment, up to 1 km away. This is not the documented limit for a sensor that
sees further than those around it, since every sensor here has the same range.

**Fix.** Listening for [sensors of 300 m](G2-a-far-sighting-across-a-cut.md) mended this case, but not one with roads 800 m apart. A region now also
listens to each whose ground adjoins its own, however far off the roads are (`regions_adjoining`).

**Cost.** A fault's marks reach across a park or a harbour basin of up to 2 km.

**Tests.** `AVehicleThatSetsOutFarFromAnyRoadBeyondACutIsAllowedFor` in tests/region/reach_test.cpp, and
`test_a_scene_is_marked_when_a_yard_that_sees_into_it_is_cut_off` in tests/live/test_cut_neighbours.py.
