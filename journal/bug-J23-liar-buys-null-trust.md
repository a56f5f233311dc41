# J23: a liar buys null trust with a car on its own sensor

Found by a tester of 0.4.0.

**How it showed.** It listed only a phantom pedestrian and a car on its own place. It had `null` trust and no flag for 40 s, and 0.9 as soon as it stopped.

**Cause.** A vehicle could be blinded on its own word, and nothing that a blinded vehicle sent was judged.

**Fix.** Being blinded excuses a vehicle's misses and no more. What it claims is judged, and it earns no agreement.

**Still open.** A hider that lists a car on its own sensor, and little else, has `null` trust and is not flagged. J31 is its kin.

- Letting only witnesses' boxes blind a vehicle was tried. On flatland, where cars do overlap, 9.3% of honest vehicles were then accused.
- Counting blinded time against the broad score, as lost time is, was not tried. It would down-weight an honest detector that lists its own vehicle, or a sensor
  above a waiting car (J58), so those need telling apart first.

**Tests.** `test_a_car_invented_on_its_own_sensor_excuses_no_lie` in `tests/live/test_null_trust.py`, and `tests/trust/null_trust_test.cpp`. The hider's case is expected to fail.
