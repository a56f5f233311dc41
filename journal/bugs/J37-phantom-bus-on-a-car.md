# J37: a phantom bus on a real car is never caught

Found by a tester of 0.4.0.

**How it showed.** An 18 m bus lay across the road, with its centre half a metre from a real car's.

**Cause.** Each witness's sighting of the car excuses its miss of the bus, and a phantom so near a vehicle's centre has no strength.

**Fix.** A sighting excuses no miss of a box that reaches 2.7 m beyond it, and such a box is neither a copy nor a piece of the real vehicle.

That passed the tester's script, and failed where the real vehicle hid most of the bus from the witnesses. Two vehicles can't stand on the same ground, so a long box
through a witnessed one is now also judged as a second account of it. The flag is then for an altered vehicle.

**Test.** `test_a_phantom_bus_across_a_real_vehicle` in `tests/live/test_matching.py`.
