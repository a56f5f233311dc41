# VB9: a child whom only an unbound sender lists is dropped beside an adult

Found by a tester of the clients, in 0.6.0.

**Promise.** What an unbound sender lists is shown as unverified, unless an enrolled vehicle lists it too.

**How it showed.** Enrolled vehicles list an adult. An unbound sender lists both the adult and a child 2.1 m from her. The child was in no scene, and none was marked, in 3 runs of 3. At 4 m she is in
all. The adult is within the 3.6 m that promise 3 allows a sighting, but the same list gives the two as separate objects.

**Cause, from reading.** `Rumours::is_tracked` lets one track stand for any number of a list's claims within 2.5 m, though `match` knows that two claims of one list are two objects.

**Fix.** A track stands for only one object of a list, the nearest. Another is hidden only if a further track comes near it.

**Test.** `test_a_child_that_only_an_unbound_sender_lists_shows_beside_an_adult` in tests/live/test_unbound.py.
