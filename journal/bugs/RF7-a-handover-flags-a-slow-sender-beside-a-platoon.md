# RF7: a change of leader flags a slow sender beside a platoon

Found by a tester of 0.7.0, who played the live tests' streets to a cluster whose leader kept changing. It breaks promise 5 (D3): the sensors are exact, and nobody lies.

**How it showed.** Cars pass at 50 km/h, 20 m apart. Four vehicles list them once a second with no velocities, as in `test_a_platoon_gets_no_honest_vehicle_flagged`. The leader is stopped once by SIGTERM, between the seventh second and the thirteenth.
In each of nine runs cars were then refuted, and in three `v1` was flagged for a phantom. It was not checked whether the refuted cars were real ones or tracks that had gone astray.

**Control.** With no change of leader nothing is refuted and nobody flagged, in nine runs. Nor with velocities, in two.

**Cause.** Not traced. A new leader has the tracks, but not each sender's last sightings, from which their velocities come.

**Fix.** None yet.

**Test.** None, since the flag comes in only some runs.
