# FA1: sensors at the front of two buses refute a cyclist

Found by a review of 0.6.0.

**How it showed.** A cyclist between the noses of two buses was refuted in every scene, and the car that saw her was flagged and held.

**Cause.** The field of view and the rays began at the vehicle's centre.

**Fix.** A vehicle answers and votes only for what is in its field from its front too (`Mounting`). A long one must also have a line of sight from there. Its length is believed up to a fifth over what witnesses see.
A sensor at the very back is not allowed for.

**Test.** `test_a_cyclist_between_two_large_vehicles_is_not_refuted` and `test_a_bus_does_not_answer_for_what_a_van_hides_from_its_front` in tests/live/test_able_deniers.py.

**Left.** Of the first 2,000 streets of `bench.streets`, three refuted a real person and eight accused a vehicle. Each accused vehicle had its sensor at or near an end, and six of them were cars.
The shadows' margins don't cover a car's 2 m when the thing in the way is close. `test_a_sensor_at_the_end_of_its_vehicle_does_no_harm` in tests/live/test_random_streets.py shows six.

**Second fix.** Every vehicle is [looked from at both ends](../a-guess-is-a-range.md#a-sensors-place) before a miss decides anything. None of those streets now comes to harm.
