# VC4: a sensor with no shape that was once blinded has no range ever after

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A hider is caught within 3 s.

**How it showed.** A sender describes its sensor with no shape, and so answers for its enrolled range. One description gives a confidence of 10%, and all later ones 95%. It then hid a truck from four witnesses for 20 s with no flag, in every run. Without that one message it is flagged in 2.2 s. An honest sender is no witness of a miss after that.

**Cause, from reading.** `CpmReader::read_sensors` replaces `vista_` only if the new outlook is not empty. A sound sensor with no shape leaves it empty, so the range of 0 stays. It came with the fix of VB18.

**Fix.** A description with no shape and no blinded sensor drops the outlook that a blinded one left.

**Test.** `test_a_hider_whose_sensor_has_recovered_is_flagged` in tests/live/test_open_gateway_lists.py.
