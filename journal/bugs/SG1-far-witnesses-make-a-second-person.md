# SG1: two far witnesses make two people of one

Found by a tester of the round's fixes, with `replay`. It takes no fault and no liar, and is new with tracker/parties.cpp. A scene that is not marked has an object that no report means (promise 3).

**How it showed.** Three cars within 12 m list a person. Two cameras 43 m off put her 0.7 m nearer, and state a sigma of 1 m. Every scene then has two people, one verified and one not.
With two near witnesses, both are unverified. With six witnesses whose errors of 0.4 m last about a second, a fifth of the scenes have two, against 3% before. Two liars can do it at will, unflagged.

**Control.** With 0.3 m, or on the program before, she is one verified object.

**Cause,** from reading. `Parties::settle` has one `one_person_m` for a region, from the median error of all sightings, most of which are of cars. It ignores a sighting's own sigma and range.

**Fix.** A second party is shown only if its distance from the first is beyond what their own variances explain: its square must be 2.5 times their sum. Within that she is one object, and is verified only if one party has three, as [SE4](SE4-cautious-sigmas-verify-two-people-as-one.md) demands.
Two liars that state small sigmas can still add an unverified person within a gate of a real one. Two real people send the same.

**Test.** The first of tests/live/test_open_parties.py.
