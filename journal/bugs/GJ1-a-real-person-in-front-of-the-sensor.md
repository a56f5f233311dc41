# GJ1: an honest vehicle is flagged for a truck that a real person wholly covers

Found by a tester of the judge. It is a regression from [CJ3](CJ3-an-invented-person-hides-a-truck.md)'s fix: 7015ad8 flags nobody.

**The promise.** Honest vehicles whose sensors fit their model are not flagged, and "doubt about a box never counts against anyone". The rule is in docs/trust-method.md, but its cost is in no known issue.

**How it showed.** There is no fault. A car's exact sensor is 1.5 m high. A person of 1.8 by 0.6 m walks up and stands 3.2 m ahead of it, a metre from its bumper, and it lists the person throughout.
A 12 m truck stands end on, 35 m ahead. No ray from the sensor reaches any of it, so the car stops listing it. Four witnesses stand round the truck, and none has the person in range.
The car was flagged for a hidden truck 2.2 s later, in `replay` and in two runs on three nodes. So it is with a rider, and with the person at 4 m and the truck at 45 m.
Nobody is flagged if the witnesses reach the person.

**Cause.** `Survey::cast_shadows` makes every person that only the vehicle has seen a `kLonePerson`, which hides nothing much taller, however near it stands and though no witness could look there.
A make is known to lose things behind people only once it has samples of that. The exception could hold where the person's angles really cover the truck and no witness has a view of the person's place.

**To repeat.** With tests/live/sketch.py, put the car at (0, 0), the person at (3.2, 0) and the truck at (35, 0), and four vehicles with a `range` of 30 m at 14 m from the truck, at ±0.6 and ±1.3 rad.

**Fix.** A lone person also hides a taller thing when she covers three quarters of its width, to above half its height. An invented one who stands so excuses a hider too, since the reports are then the same as an honest vehicle's.

**Test.** `LonePerson.StillHidesATruckThatSheWhollyCovers` in tests/trust/occluders_test.cpp, which failed without the fix.
