# RC2: a region does not listen to a yard that sees into it across another region's ground

Found by a tester of the fixes. It is what the fixes of [G2](G2-a-far-sighting-across-a-cut.md) and [TC6](TC6-a-scene-reaches-further-than-its-region-listens.md) leave between them.

**The promise.** Every object in a report appears within 100 ms in every other scene that covers it, or that scene is marked truncated. The stated limit is a sensor that sees over 300 m.

**How it showed.** Three parallel roads of three regions lie at 0, 80 and 480 m. The link between the first and the third region's leaders is cut. A vehicle with a range of 250 m then sets out in a yard of
the third, at 283 m, and reports a pedestrian 36 m from the first road. It is answered. Of 50 scenes of the first road none has her and none is marked. It showed in every one of 3 runs. 0.4.0 has it too.

**Control.** With no cut, all 50 have her.

**Cause.** `regions_that_see_into` (region/neighbours.cpp) allows a sensor 300 m, but only on a road. `regions_adjoining` allows one anywhere, but looks only 80 m beyond the tracked area, and finds only the
region in between. Nothing covers a sensor that is both off the road and long. `listen_as_far_as` measures from roads too, so by the code an enrolled range does not help.

**Fix.** One measure replaces both. `City::regions_that_see_into` takes the distance between two rasters: where the other region's vehicles may stand, and this one's scenes.
A longer sensor is announced from where it stands as well as from its region's roads, and by what it lists as well as by the range that it claims.

**Cost.** On a grid of 500 m blocks a region listens to 16 others where it had 7.3, and with 250 m blocks to 18, as before. A node finds them when it starts, in about 3 ms a region.
 Measuring to the tracked area, which is 30 m wider than the scenes, would have made each 400 m region of a straight road listen to four and not two.

The first form found them anew at each takeover, and searched rasters that were plainly out of range. On a road of 15 m regions that took 23 ms each, and a cluster that lost a leader every second never
recovered (`test_liars_change_region_and_lose_their_leaders_every_second`). The search now takes 0.5 ms there, and its answer is kept.

A test said that a road 560 m off, beyond another, marks nothing. Its yards come within 300 m, so it must. That test's roads are now 700 m apart.

**Tests.** `Tangle.NoVehicleSeesIntoARegionThatDoesNotExpectItsOwn`, `Reach.SoIsALongSensorInAYardBeyondTheNextRoad`, and
`test_a_scene_is_marked_when_a_yard_beyond_the_next_road_is_cut_off` in tests/live/test_cut_neighbours.py.
