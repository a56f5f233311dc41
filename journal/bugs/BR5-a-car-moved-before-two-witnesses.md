# BR5: a car that is moved by 3 m before just two witnesses is never caught

Found while testing slow links. It takes no fault.

**How it showed.** With the default sigma, a liar that moved a parked car by 3 m kept its weight in 13 of 15 places and directions. A third witness, or 3.5 m, caught it in 2.2 s.

**Cause.** Two witnesses' stated errors left the move at 7 standard deviations, a strength of about 0.65. A move in one step counts 60% more, but only if its first look reached 0.6, which noise decided.

**Fix.** The reference's lasting error can't make a sighting jump away from it, so a jump is measured against half of its variance, and needs a strength of 0.3. All 15 are caught in 3 s. On 80 drives each of the simulator,
flatland and raycast, no more honest vehicles were accused of an alteration.

**Test.** `test_two_witnesses_suffice_for_a_car_that_is_moved_by_three_metres` in `tests/live/test_lone_sightings.py`.
With the fix taken out, eight of its nine cases fail.
