# NA4: one vehicle is two verified objects

Found by a review of 0.6.0.

**How it showed.** In the mixed fleet's jam, with no liar or fault, that lasted for up to 1.6 s.

**Cause.** Each of two tracks of one vehicle had three sightings, and nothing compared the two. Why the simulator's twins fail to merge was not traced.

**Fix.** As a scene is cut, of two like vehicles on the same ground and level, the one with fewer witnesses is left unverified. It is still shown.

**Test.** `test_a_car_that_two_parties_place_apart_is_not_two_verified_cars` in tests/live/test_guessed_matches.py.
