# FA3: a connected rider beside a truck is in no scene

Found by a review of 0.6.0.

**How it showed.** After a gap in its radio it was absent from nearly every scene, and was flagged for altering the truck.

**Cause.** A sender's own body matched any vehicle's track within that track's wide gate.

**Fix.** A body that gives its size, and is far smaller than the tracked vehicle, has only the narrow gate of unlike things.

**Test.** `test_a_connected_rider_that_starts_beside_a_truck_is_an_object_of_its_own` in tests/live/test_guessed_matches.py.
