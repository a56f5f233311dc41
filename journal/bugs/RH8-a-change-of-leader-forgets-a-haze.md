# RH8: a change of leader forgets a haze, and flags an honest vehicle

Found by an independent tester of the core. It breaks promise 5 (D3, D25).

**How it showed.** Fog comes, three vehicles lower their range to 25 m, and a lidar loses a truck 30 m off that two radars see. With one leader it is excused. After a change of leader, planned or not, it is flagged in about 2 s: in 5 runs of 5, at any moment of the fog.

**Cause,** from reading. `Weather::Signs::note` takes a range for lowered only if it is under `best_m`, the best that this leader has heard from that group. That is in neither a save nor the dossier, so to a new leader the fog's ranges are the usual ones.
Vehicles that drive into a region with their ranges already lowered should do the same, which was not tried.

**Fix.** The dossier has the range that the vehicle usually claims, in an added field, and `best_m` starts from that. It fades by 0.01 m for each second of reports, so a range that falls from 60 m to 25 m is known as lowered for 48 minutes.
What a vehicle has seen beyond its claim is not stored, or one lucky sighting would leave it hazy for good.

**Cost.** Six bytes in each dossier. A vehicle whose range is lowered for good counts towards a haze for as long.

**Test.** `test_a_handover_flags_no_lidar_in_a_haze` in tests/live/test_open_forgetful_leaders.py.
