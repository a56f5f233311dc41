# JA13: a false velocity takes a person out of the scenes

Found by a review of 0.6.0.

**How it showed.** One car listed her standing, and a liar at 140 m/s. Two scenes in five had nothing within 4 m of her.

**Cause.** The track took the mean of the two velocities, and was compared with her sighting only at that sighting's instant.

**Fix.** Until two witnesses bear out a track's velocity, each cut also compares it with each sighting carried on by its own velocity. That goes on until the sender's next report, and for a thinned list's standing sightings.
A sighting that the track has left gets an unverified object of its own.

**Test.** `test_a_false_velocity_takes_no_person_out_of_the_scenes` in tests/live/test_guessed_matches.py.
