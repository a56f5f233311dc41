# GP5: a passenger's phone is flagged for altering her bus

Found by a tester of 0.8.0's clients and connectors.

**Promise.** Honest senders are not flagged.

**How it showed.** A phone is enrolled with a person's size, 0.6 m, and sends PSMs from within a metre of the centre of a bus, a truck or a car. Two or more witnesses list only the vehicle. After 8.3 s the phone is flagged as `altered`, and down-weighted.
It is not flagged if it gives no size. Until the flag, it also counts as the third witness of a bus that only two see.

**Cause, from reading.** The phone's own body is matched to the vehicle's track, as in [GP2](GP2-a-phone-takes-its-vehicles-place.md), and its size is then judged as a claim about that vehicle.

**Not fixed.**

**Test.** `test_a_passengers_phone_is_not_accused` in tests/live/test_open_positions_and_ground.py, expected to fail.
