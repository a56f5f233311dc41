# RF7: a change of leader flags a slow sender beside a platoon

Found by a tester of 0.7.0, who played the live tests' streets to a cluster whose leader kept changing. It breaks promise 5 (D3): the sensors are exact, and nobody lies.

**How it showed.** Cars pass at 50 km/h, 20 m apart. Four vehicles list them once a second with no velocities, as in `test_a_platoon_gets_no_honest_vehicle_flagged`. The leader is stopped once by SIGTERM, between the seventh second and the thirteenth.
In each of nine runs cars were then refuted, and in three `v1` was flagged for a phantom. It was not checked whether the refuted cars were real ones or tracks that had gone astray.

**Control.** With no change of leader nothing is refuted and nobody flagged, in nine runs. Nor with velocities, in two.

**Cause.** The platoon is not tracked under any leader. Each first sighting begins a standing track, and the next sender's sighting of another car may land on it. Such a track gains witnesses, and is then refuted, since its cars have driven on.
A takeover only deals the sightings to the tracks anew. Of 18 platoons with 20 runs each, five had flags only with a takeover. One, at 17 m/s and 15 m apart, had flags in every run with no fault.

**Fix.** [A sighting with two readings](../a-sighting-with-two-readings.md).

**Tests.** tests/region/platoon_test.cpp, and tests/live/test_other_readings.py.
