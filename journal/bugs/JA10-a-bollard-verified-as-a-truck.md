# JA10: one liar turns a bollard into a verified truck

Found by a review of 0.6.0.

**How it showed.** Two cars listed a bollard with no class or size, and a liar listed a truck or a person there. That was verified in every scene.

**Cause.** All three sightings counted, and the only class and size that were given were shown.

**Fix.** An object that only one witness takes for a road user, by class or length, is unverified unless two see it move. It keeps that class, since the one may be right.

**Test.** `test_one_vehicle_cannot_make_a_verified_road_user_of_a_bollard` in tests/live/test_guessed_matches.py.
