# J41: a hider that nudges the next car is never caught

Found by a tester of 0.4.0.

**How it showed.** It listed the car beside the truck 1.2 m nearer to it, with a sigma of 1 m.

**Cause.** Any sighting in a track's gate excuses a miss, even one matched to another track, and the sender's sigma widens the gate.

**Fix.** A sighting that went to one track excuses the miss of a witnessed vehicle only if two witnesses see that track too, and the two overlap. The sighting's
own place and sigma no longer decide.

**Test.** `test_a_hider_that_nudges_the_next_car` in `tests/live/test_matching.py`.
