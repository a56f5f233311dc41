# FA11: a car behind a mapped wall has no weight

Found by a tester of honest streets, on 0.6.0.

**How it showed.** A mapped wall runs between two queues. The one connected car on its far side has `null` trust from the start, and is down-weighted after 16 s.

**Control.** If its queue is 8 m farther from the wall, it keeps its weight.

**Cause.** `fit_of` (trust/misfit.cpp) pairs each lone sighting with any lacked object within 10 m, even one that the vehicle can't see. Four such make its position pass for lost.

**Fix.** A sighting is astray only if somebody disputes it: a witness denies it, or the object near it is in the vehicle's view, or was in its last list.

**What failed.** At first an excused object passed for one out of view, though no view is worked out for it. A slow sender with no velocities beside a platoon was then flagged, where it had only lost its weight.

**Tests.** `test_a_car_behind_a_mapped_wall_keeps_its_weight` in `tests/live/test_open_harm_to_the_honest.py`.
