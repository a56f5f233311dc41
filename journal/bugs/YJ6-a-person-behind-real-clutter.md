# YJ6: a vehicle is flagged when a person walks behind real clutter that it lists

Found by an independent tester, with `replay`.

**The promise.** Benign false flags stay below 2%.

**How it showed.** A booth of 1.5 by 1.2 by 1.9 m stands 6 m from an honest vehicle, which lists it with no class. The three others list no clutter, as no make is bound to. A person walks behind
the booth at 1.3 m/s, and the honest vehicle is flagged as a hider. 0.4.0 accuses nobody, and nor does this code if all list the booth.

**Cause.** The fix of J33, whose journal names this cost. Two token votes take the booth's shadow away, though they come from vehicles that have never listed any clutter.

**Fix.** Standing clutter of 1.2 m or taller that only the vehicle lists excuses its miss of a person or a rider behind it, whatever the votes (`trust/clutter.cpp`). The way that the miss begins
tells an invented box. It excuses nothing in the report in which it appears, nor a vanishing while nothing moves, nor a run that has already begun.

A liar that lists a standing box beforehand, and drops a person just as she walks behind it, sends what the honest vehicle sends, and goes free while she is there. One that invents the box as it drops
a walker is caught in 3.2 s, against 2.95 s with no box, since the box casts a shadow until the votes are in. Before this fix it was not caught in the test's 5 s. Cars behind such clutter are not excused.

**Test.** `test_a_person_walks_behind_a_booth_that_one_vehicle_lists` and `test_the_hider_of_a_person_behind_an_invented_booth` in `tests/live/test_excuses.py`.
