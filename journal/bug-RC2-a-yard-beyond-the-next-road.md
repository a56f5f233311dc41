# RC2: a region does not listen to a yard that sees into it across another region's ground

Found by a tester of the fixes. It is what the fixes of [G2](bug-G2-a-far-sighting-across-a-cut.md) and [TC6](bug-TC6-a-scene-reaches-further-than-its-region-listens.md) leave between them.

**The promise.** Every object in a report appears within 100 ms in every other scene that covers it, or that scene is marked truncated. The stated limit is a sensor that sees over 300 m.

**How it showed.** Three parallel roads of three regions lie at 0, 80 and 480 m. The link between the first and the third region's leaders is cut. A vehicle with a range of 250 m then sets out in a yard of
the third, at 283 m, and reports a pedestrian 36 m from the first road. It is answered. Of 50 scenes of the first road none has her and none is marked. It showed in every one of 3 runs. 0.4.0 has it too.

**Control.** With no cut, all 50 have her.

**Cause.** `regions_that_see_into` (region/neighbours.cpp) allows a sensor 300 m, but only on a road. `regions_adjoining` allows one anywhere, but looks only 80 m beyond the tracked area, and finds only the
region in between. Nothing covers a sensor that is both off the road and long. `listen_as_far_as` measures from roads too, so by the code an enrolled range does not help.

**Fix:** none yet.

**Test.** `test_a_scene_is_marked_when_a_yard_beyond_the_next_road_is_cut_off` in tests/live/test_open_scenes.py.
