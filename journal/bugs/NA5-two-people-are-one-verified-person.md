# NA5: two people with two listers each are one verified person

Found by a review of 0.6.0.

**How it showed.** They stood 1 m apart and hid each other, so that no report listed both.

**Cause.** Their sightings shared a track, and all four counted.

**Fix.** A person or rider is verified only if three sightings lie together: within 0.6 m, or six times the median error of the region's sightings if that is more. With noisy sensors, one person sends the same reports as the two, and is verified as before.
The share of covered objects that are verified did not change on the floors' seeds.

**Test.** `test_two_people_with_two_listers_each_are_not_one_verified_person` in tests/live/test_guessed_matches.py.

**The two shared one object** at first. A second cluster of two or more witnesses that lasts for five rounds is now shown as an object of its own, and each object is put where its cluster is. They still share a track, so the judge sees no change.
A second track was rejected on paper: its listers would answer for a phantom whenever the split was wrong. A cluster of one gets no object, since a sensor that is a little off sends the same (JD7).
`test_two_people_whom_different_vehicles_list_are_two_objects` in tests/live/test_open_harm_to_the_honest.py shows it.
