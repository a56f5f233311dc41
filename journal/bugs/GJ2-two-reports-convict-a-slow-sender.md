# GJ2: a ghost of 1.4 s flags a sender at 1 Hz, if another vehicle had it first

Found by a tester of the judge. It is a regression from [EC4](EC4-a-slow-liar-is-caught-late.md)'s fix: 7015ad8 flags nobody.

**The promise.** Under 2% of honest vehicles are flagged. A phantom must last 2.3 s or more to convict, and "three sightings are too few" at 1 Hz.

**How it showed.** There is no fault. Two of seven exact vehicles share one ghost for 1.4 s, as they might a puff of steam. The one at 10 Hz lists it 14 times and is not flagged.
The one at 1 Hz lists it twice, and is flagged at its second report, one second after its first. It is so for a person, a car or a truck in `replay`, and for a person in two runs on three nodes.
Nobody is flagged if it reports at 2 or 10 Hz, or if it alone has the ghost.

**Cause.** `first_span_s` adds a whole interval for a vehicle that has never slipped, since "a ghost is as old as its first sighting, which was the report before". Where another vehicle
began the track, witnesses have voted already, and the run begins at the first sighting itself. That counts 0.5 + 1 s, and the next report makes 2.5 s. The interval should count only if `look.before` is `kListed`.

**To repeat.** With tests/live/sketch.py, put `ring(5, (0, 0), 22)`, and two vehicles at (10, 10) and (-10, -10) that add a pedestrian at (0, 0) from 7.8 to 9.2 s. Keep every tenth report of the second.

**Fix.** The interval counts only if the sender's last report listed the object.

**Test.** `SlowestLiar.TwoSightingsOfAGhostThatAnotherHadFirstAreNoLie` in tests/region/slow_liars_test.cpp.
