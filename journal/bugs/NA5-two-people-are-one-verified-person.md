# NA5: two people with two listers each are one verified person

Found by a review of 0.6.0.

**How it showed.** They stood 1 m apart and hid each other, so that no report listed both.

**Cause.** Their sightings shared a track, and all four counted.

**Fix.** A person or rider is verified only if three sightings lie together: within 0.6 m, or six times the median error of the region's sightings if that is more. With noisy sensors, one person sends the same reports as the two, and is verified as before.
The two still share one object. The share of covered objects that are verified did not change on the floors' seeds.

**Test.** `test_two_people_with_two_listers_each_are_not_one_verified_person` in tests/live/test_guessed_matches.py.
