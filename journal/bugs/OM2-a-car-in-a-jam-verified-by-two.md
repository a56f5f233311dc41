# OM2 and FA7: a car in a jam is verified by two vehicles

Traced by a review of 0.6.0.

**How it showed.** [OM1](OM1-reported-objects-missing-in-a-mixed-fleet.md#what-else-those-runs-showed) first saw it. A camera put an 18 m truck 2.2 m out, and the car in the next lane, which two listed, was verified in 148 of 157 scenes.

**Cause.** The box held the car, and a match by extent cost less than the truck's own track. Every match counted towards the three.

**Fix.** A sighting that differs from its track in family, and by 1.7 times in length, is a guess (`is_unlike`) and verifies nothing. Such a match by extent also costs as much as one between unlike classes.

**Test.** `test_a_truck_that_is_listed_a_lane_out_does_not_verify_the_car_there` in tests/live/test_guessed_matches.py, and `test_nothing_in_a_jam_is_verified_by_two_vehicles` in tests/live/test_open_rates.py.
