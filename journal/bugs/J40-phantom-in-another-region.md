# J40: a phantom in another region is never held against its sender

Found by a tester of 0.4.0.

**How it showed.** It was 400 m down the road, and was refuted there.

**Cause.** The holder makes no look for a claim outside its area, and the neighbour that refutes it sends nothing back.

**Fix.** The region that owns the place sends the holder its ballot on each such sighting that witnesses deny, with their names (`fusion/denials.h`). The holder judges
the next report by it. That caught the liar in 8.6 s, as with one region, since a far phantom's time counted for 30%. It now does so only near a like object that
witnesses see and the report lacks. The liar is caught in 2.7 s, and three of the adversary's open recipes are closed. Two more honest vehicles were accused, both on raycast.

Holding a vehicle to its claimed range was not tried: the range is its own word, and honest sensors see well beyond a region's margin.

**Cost.** A batch of views has a new field, and each view that a region takes in is searched for denied sightings.

**Test.** `test_a_phantom_far_down_the_road` in `tests/live/test_matching.py`.
