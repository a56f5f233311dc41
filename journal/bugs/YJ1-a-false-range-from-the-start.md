# YJ1: a hider that has always claimed a range of 1 m is never caught

Found by an independent tester, with `replay`.

**The promise.** A single-object liar is down-weighted within 3 s, while two independent honest vehicles see the object clearly.

**How it showed.** The liar claims `range` 1, or `fov` 10, in every report, and lists all that is within 80 m but a truck 25 m to its side. Three witnesses see the truck. It keeps its weight
and is never flagged. It also goes free in a moving convoy, with the truck 14 m ahead and two lanes over. 0.4.0 catches it in 2.3 s, and so does this code if the claim is true.

**Cause.** The fix of J50. Outside its claim a vehicle answers only for a place with farther sightings on both sides, at most 100 degrees apart (`Reach::is_shown`). Along a road, all
far sightings lie ahead or behind, so nothing to the side is shown. Only a claim that was narrowed is remembered, and the liar scripts narrow theirs when the lie begins.

**Fix.** A claim is belied if it is under 10 m or 30 degrees, or if the vehicle has a confirmed sighting abeam at twice its claimed range. The farther sightings may then be 220 degrees apart,
so a vehicle that sees far ahead and far behind answers for its sides. One that sees far in one direction alone still doesn't.

A hider that has always claimed 10 m or more, and sees nothing far abeam, sends the same reports as the honest car of J50. Only an enrolled profile tells them apart.

**Test.** `test_a_hider_that_has_always_claimed_a_range_that_it_sees_far_past` and `test_a_small_true_claim_of_a_car_that_sees_far_only_ahead` in `tests/live/test_excuses.py`.
