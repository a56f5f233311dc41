# FA6: neighbours in thinned lists become one object

Found by a review of 0.6.0.

**How it showed.** Two motorcycles 1.5 m apart, listed in different reports, were one verified object that jumped between their places.

**Cause.** A new sighting took the track of the neighbour that its report rightly left out.

**Fix.** In a thinned list, a sighting can't take a track that its sender last listed under another id, over 1.1 m away.
With no ids, the same holds if ETSI's rules could not yet have made that object due, and the two places are more than two joint sigmas apart. People are all listed together, so they need no such rule.
Where no velocity is given, the one that the sender's places show says whether the object was due. So neighbours that are both new, and listed in turn from the start with neither ids nor velocities, can still pass for one that moves.

**Test.** `test_neighbours_that_a_thinned_list_gives_in_turn_are_two_objects` in tests/live/test_guessed_matches.py.

`test_neighbours_in_thinned_lists_with_no_ids_are_two_objects` in tests/live/test_parties.py has lists with no velocities.

First sightings were left out of that rule for no reason that any test showed, and no longer are. See [A sighting with two readings](../a-sighting-with-two-readings.md).
