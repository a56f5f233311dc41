# VJ4: a passing car takes a thinned stranger's parked one out of the scenes

Found by a tester of fixes, after 0.6.0. It is what is left of VH4, and showed before that fix too.

**Promise.** What an unbound sender lists is shown for 1.3 s after each listing, or scenes are marked truncated.

**How it showed.** With no fault, a stranger lists a parked car once a second. An enrolled car passes 2.3 m from its centre just as it is listed. For 0.7 s the scenes had nothing within 3.6 m of the parked car, and none was marked. At 3 m, none lacks it.

**Cause, from reading.** `Rumours::company_of` lets any track of the kind within 2.5 m stand for the word, whatever their velocities. `uncover` leaves the word there while the track is shown, however far it has gone.

**Fix.** A word is shown again once its track is 2.9 m from it. A second word with no velocity under one track takes that track's, or a thinned list would leave a trail behind each moving car. See [A sighting with two readings](../a-sighting-with-two-readings.md).

**Test.** `test_a_thinned_strangers_parked_car_stays_when_another_car_passes_it` in tests/live/test_open_gateway_regions.py.
