# J37: a phantom bus on a real car is never caught

Found by a tester of 0.4.0.

**How it showed.** An 18 m bus lay across the road, with its centre half a metre from a real car's.

**Cause, from reading.** Each witness's sighting of the car excuses its miss of the bus, and a phantom so near a vehicle's centre has no strength.

**Fix.** None yet.

**Test.** `test_a_phantom_bus_on_a_real_car` in `tests/live/test_open_excuses.py`, expected to fail.
