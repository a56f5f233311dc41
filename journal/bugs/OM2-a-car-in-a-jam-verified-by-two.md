# OM2: a car in a jam is verified by two vehicles

It is open, and breaks promise 3. [OM1](OM1-reported-objects-missing-in-a-mixed-fleet.md#what-else-those-runs-showed) says how it was found, and its likely cause. No fix has been tried.

**Test.** `test_nothing_in_a_jam_is_verified_by_two_vehicles` in tests/live/test_open_rates.py is expected to fail.
