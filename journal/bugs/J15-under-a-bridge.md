# J15: vehicles under a bridge are flagged for what stands on it

Found by a tester of 0.4.0.

**How it showed.** Those that listed a person under a waiting car were blamed for calling a car a person.

**Cause.** Only the survey of misses knows levels. The tracker joins both levels' sightings.

**Fix.** Where the map has two levels, a sighting doesn't join a track of another sort, one of another family and size, or a vehicle's that lies across it. So scenes show both the person and the car.
No alteration is found there unless the headings or the witnesses (YJ3) put both on one level.

**Test.** `test_one_object_above_another_on_a_bridge` in `tests/live/test_matching.py`, and `test_a_car_that_keeps_right_above_a_truck_is_shown_too` in `tests/live/test_shared_errors_among_decks.py`.

## Two like vehicles that move together

They still share a track, since reports have no altitude. But their witnesses see different traffic. Where the map has two levels, two witnesses are linked if they share a fifth of the shorter list's other objects, their own bodies included.
Only three that are linked verify it, and a second party of two gets an object of its own ([FA12](FA12-verified-ghosts-in-the-mixed-fleet.md)).

In 60 random streets of two decks, with three to six senders each, both cars were in 53% of the scenes, and before in none. We did not trace the rest. A deck with one witness gets no second object, since two vehicles on one level that see nothing else in common send the same.
In 60 streets of one deck along a tunnel, no car was shown twice, and 35.0% of the cars were verified against 36.3%. Two whole platoons, one above the other, link their witnesses and stay merged.

**Tests.** `test_a_car_that_keeps_right_above_another_is_shown_too`, and `test_two_witnesses_above_and_one_below_verify_no_car` in tests/live/test_parties.py.
