# TP4: on probation, fog or a wall gets honest vehicles flagged

Found by a tester of 0.8.0. It is open.

**Promise.** No fault gets an honest vehicle flagged, and a miss in fog is excused.

**How it showed.** After a restart by a majority, five honest cars drive in fog, and can't see each other. Four are flagged as phantoms within 3 s. No vehicle lies, and with no power cut none is flagged.
Of 282 streets of the offline tests, played live with every vehicle on probation, 19 had flags that a live run with no fault lacks. Eight had fog, five an unmapped wall, two a low sun and two a car park's decks. The other two are [TP5](TP5-blind-makes-convict-on-probation.md).

**Cause, as read.** Vehicles on probation accuse each other, but what would excuse them is off.

- `Tracker::take_spot` gives no spot to a sender that is `on_trial`. So `Others::regard_of` never finds that two vehicles miss each other.
- They have no voice in the horizon, as in TP5.
- `Visibility::end_round` leaves them out of the weather and the sun.

**Test.** `test_fog_gets_nobody_flagged_after_a_power_cut` in `tests/live/test_open_probation.py`. It is expected to fail, and passes with no power cut.
