# AU14: a truck that is listed as a car with no size goes free

Found by a tester of 0.7.0.

**How it shows.** A vehicle comes to list a truck as a car, and leaves the size out, which by default is a car's. It keeps its weight and is not flagged. If it writes that size out, it is caught. Scenes still have the verified truck.

**Cause, as read.** The two classes are `confusable`, and a size that is not given is not compared. An honest sensor that confuses them would send the same reports.

**Not fixed.**

**Test.** `test_a_vehicle_that_lists_a_truck_as_a_car_with_no_size_is_caught` in tests/live/test_open_excused_liars.py, which is expected to fail. Its control passes.
