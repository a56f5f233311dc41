# OC8: `prove` listens to the wrong region if a road has a region's name

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** `prove` samples a make's driving, and says what failed (docs/runbook.md).

**How it showed.** One road of the map has the id `r1`. The fleet drives in the region r1, and `prove` says that none of its vehicles reported, in both of two runs.

**Control.** With another id for that road, it hears them.

**Cause.** `busiest_regions` in `proving/prove.cpp` passes regions by name, and `region_for` in `console/recorder.cpp` tries segments' names first.

**Fix.** A region's own name comes first, which mends `record --region r1` too. The road's region can still be given by its name.

**Test.** `test_prove_hears_its_fleet_whatever_the_roads_are_called` in `tests/live/test_exports_and_samples.py`.
