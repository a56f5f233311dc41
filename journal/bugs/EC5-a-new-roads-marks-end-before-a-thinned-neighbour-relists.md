# EC5: after a new map, a new road's marks end before a neighbour's thinned sender has listed its objects again

Found by a tester of the core. It is close to [EC1](EC1-two-maps-at-once.md), but needs no delay and no large file, and has another cause.

**The promise.** A scene that may lack an answered report's object is marked. Where there are slow or thinned senders, the marks last until they have listed everything again.

**How it showed.** The map and the new road `link` are EC1's, on five nodes with a file of 2 kB, so both leaders have the map at once. The western car is enrolled as `thinned`, reports at 10 Hz, and lists a parked car at (435, 9) once a second.
After `publish --city`, scenes of `link` are marked for 0.3 s. They are then fresh and unmarked, and lack the car for up to 0.6 s more. That was so in 4 publications of 6. If every report lists the car, it was so in none of 6.

**Cause,** from reading. The east's new leader marks for the slowest listing that *it* inherited, and on the old map no view of that sender ever came to it. The west's batches do carry `slowest_listing`, but
`Neighbours::account_for` notes no gap when the first leader that it hears is new too and has sent no views yet. And `Region::attest` attests again after `kIncompleteFor`, without waiting for `relisted_by_`.

**To repeat.** Set up the above, publish the map with the road and without it by turns, and read the scenes of a vehicle at 620 m.

**Fix and test.** [EC1](EC1-two-maps-at-once.md)'s mark for a neighbour's slow senders ends this too. The tester's script no longer shows it.
