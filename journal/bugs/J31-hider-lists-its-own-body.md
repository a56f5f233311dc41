# J31: a hider that lists its own body is never caught

Found by a tester of 0.4.0.

**How it showed.** It gave its position 0.8 m out, and listed itself as another car. It kept its full weight.

**Cause.** The listed car took the witnessed track, so a witnessed box lay over the sensor, which excused every miss.

**Fix.** A box over a sensor counts only if others know of both it and the vehicle, or see something far longer there. See [Excuses for a miss](../excuses-for-a-miss.md).

**Test.** `test_a_hider_that_lists_its_own_body` and `test_a_detector_that_lists_its_own_vehicle_keeps_its_weight` in `tests/live/test_sight.py`.
