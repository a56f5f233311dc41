# QR6: a takeover lets a flagged liar turn a truck into a car

Found by a tester of 0.7.0.

**How it shows.** Three witnesses list a truck twice a second, and a flagged liar calls it a car. After a change of leader, scenes have a car until the witnesses next report. On 0.7.0 the liar could set a parked car's speed too. The object was unverified meanwhile, and witnesses at 10 Hz left no such scene.

**Cause, as read.** Votes are not saved. `Tracks::update_shape` takes a restored track whose witnesses have yet to report for one that no witness sees, which anyone may shape.

**Not fixed.**

**Test.** `test_a_takeover_lets_no_flagged_liar_turn_a_truck_into_a_car` in tests/live/test_open_unsaved_shapes.py, which is expected to fail. Its control passes.
