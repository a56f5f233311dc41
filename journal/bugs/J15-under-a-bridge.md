# J15: vehicles under a bridge are flagged for what stands on it

Found by a tester of 0.4.0.

**How it showed.** Those that listed a person under a waiting car were blamed for calling a car a person.

**Cause.** Only the survey of misses knows levels. The tracker joins both levels' sightings.

**Fix.** Where the map has two levels, a sighting doesn't join a track of another sort, one of another family and size, or a vehicle's that lies across it. So scenes show both the person and the car.
No alteration is found there unless the headings or the witnesses (YJ3) put both on one level. Two like vehicles that move together, one above the other, are still one object.

**Test.** `test_one_object_above_another_on_a_bridge` in `tests/live/test_matching.py`, and `test_a_car_that_keeps_right_above_a_truck_is_shown_too` in `tests/live/test_shared_errors_among_decks.py`.
