# RJ11: a radio that delivers in bunches gets honest vehicles accused

Found by a tester of the fixes. 0.4.0 does not have it: it came with [J3](J3-swinging-dates.md)'s fix.

**The promise.** Benign false flags stay below 2%, and a slow network may delay answers but makes none wrong. Reports up to 500 ms old are accepted.

**How it showed.** Four honest cars report at 10 Hz with true dates, and each misses one sighting in twenty at random. The reports of two of them arrive in order, in a bunch
every 0.45 s. In 20 runs of `replay`, each of 30 s, 15 of those 40 cars were flagged or down-weighted. With bunches every 0.4 s it was 10, and with 0.35 s it was 2.

**Control.** With no bunches, or one every 0.3 s, none was. In 0.4.0 none was with any of these.

**Cause,** from reading the code. `JudgeClock::count` keeps counted time within 200 ms of the node's clock. The first report of a longer bunch takes too much time, and the last
ones stand for none. `step_s <= kFloodStepS` (trust/pairs.cpp) then marks their pairs as flooded, so listing an object no longer ends a run of misses, and chance misses add up.

**Fix:** reports are a flood only if they also describe instants that are close together.

**Test.** `test_a_radio_that_delivers_in_bunches_gets_no_honest_vehicle_accused` in tests/live/test_bunched_radio.py.
