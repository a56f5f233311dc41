# RC5: with no fault, a phantom in the place of a car that has just gone is uncaught for 22 s

Found by a tester of the fixes, as a control for [E11](E11-a-phantom-inherits-a-track.md).

**The promise.** A vehicle that steadily invents an object is caught within 3 s, while two independent honest vehicles see the place clearly.

**How it showed.** Four vehicles see a standing car on a live cluster of three, and then none lists it. A second later one of them lists it again, in clear view of the other three. The phantom has the car's id, and
is unverified. The flag came after 21.8 and 21.9 s, in 2 runs of 2. 0.4.0 has it too.

**Control.** After a gap of 1.5 s or more the phantom has a new id, is refuted, and is flagged in about 3 s.

**Cause.** A track lives for 1.3 s unseen, and keeps `seen_by_two`. `refusal_of` (trust/findings.cpp) then counts no denial for `kCorroboratedS`, and asks for more evidence until `kOnceWitnessedS`, which
is 20 s. Three witnesses with a clear view don't make up for that. E11's fix ends this only for a track that has gone unseen for longer.

**Fix.** For the judge, a track is no longer lately witnessed once nobody has listed it for 250 ms and two witnesses miss it in clear view. A liar that leaves
no gap still has the 3 s in which no denial counts, but a stronger refusal is asked for until 5 s and not 20. On the simulator, flatland and raycast that accused one more honest vehicle.

The first attempt ended the scenes' memory too. A real person whom all had lost for half a second was then refuted when one found her again.

**Test.** `test_a_phantom_in_the_place_of_a_car_that_has_gone` and `test_a_person_whom_all_have_just_lost_is_not_refuted` in `tests/live/test_matching.py`.
