# J23: a liar buys null trust with a car on its own sensor

Found by a tester of 0.4.0.

**How it showed.** It listed only a phantom pedestrian and a car on its own place. It had `null` trust and no flag for 40 s, and 0.9 as soon as it stopped.

**Cause.** A vehicle could be blinded on its own word, and nothing that a blinded vehicle sent was judged.

**Fix.** Only a box that witnesses see blinds a vehicle. Being blinded excuses its misses and no more: what it claims is judged, and it earns no agreement.

**Not done.** Blinded time does not lower the broad score, as lost time does. Honest vehicles are still blinded for long (J54, J58), and it would down-weight them.
A hider that gets a witnessed box onto its sensor therefore still goes free, which is J31.

**Tests.** `test_a_car_invented_on_its_own_sensor_excuses_no_lie` in `tests/live/test_null_trust.py`, and `tests/trust/null_trust_test.cpp`.
