# J23: a liar buys null trust with a car on its own sensor

Found by a tester of 0.4.0.

**How it showed.** It listed only a phantom pedestrian and a car on its own place. It had `null` trust and no flag for 40 s, and 0.9 as soon as it stopped.

**Cause.** A vehicle could be blinded on its own word, and nothing that a blinded vehicle sent was judged.

**Fix.** Being blinded excuses a vehicle's misses and no more. What it claims is judged, and it earns no agreement.

A hider's box no longer blinds it either, unless others bear the box out, or it shares under two sightings with them and so is as good as silent.
[Excuses for a miss](../excuses-for-a-miss.md) has the attempts. A hider that drops twelve objects at once took 6 s, with such a box or without, since
each miss excused the others and the broad score [forgets slowly](../gross-hiders.md). Now four runs in plain view that each began with a vanishing, and have lasted their limits, empty the broad score (`hides_in_bulk`).
That takes 2.7 s. It raises no flag, since a covered sensor looks the same, and agreement brings the weight back.

**Tests.** `test_a_car_invented_on_its_own_sensor_excuses_no_lie` in `tests/live/test_null_trust.py`, and `tests/trust/null_trust_test.cpp`.
`test_a_hider_with_a_box_on_its_sensor_in_a_quiet_street` is in `tests/live/test_sight.py`.
