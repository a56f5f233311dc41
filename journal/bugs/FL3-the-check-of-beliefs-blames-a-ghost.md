# FL3: the check of beliefs takes an inherited ghost for a forgotten truck

Found by CI, once, in `test_the_crowd_is_served_while_its_fronts_are[cut from the nodes]` on a busy machine. The product was right.

**How it showed.** `beliefs_survive` said that a new leader had forgotten two trucks. Its first scene had both, with their ids and beliefs of 0.97, at an age of 0.169 s. A ghost beside them, with a belief of 0.16 before and 0.19 after, was 0.149 s old.

**Cause.** The check looks only at tracks under 0.15 s old, so it saw the ghost and not the trucks.

**Fix.** It excuses a weak track only if that id was already weak before the takeover, and a believed truck beside it has kept its id and belief, and was last seen within 50 ms of it or later. A new track at the prior, a lost truck and a truck that lingers unseen are still breaches.

**Tests.** `test_an_inherited_ghost_is_not_a_forgotten_truck` in tests/live/test_promises.py has the failing record's ages and beliefs, and fails with the old check. The record itself was too large to keep, so its later scenes are assumed. `test_a_ghost_does_not_excuse_a_forgotten_truck` has ten kinds of loss, all of which the old check catches too.

**Second reading.** The old check was wrong. A first change let a believed neighbour stand in for the truck, so the truck's own id is now asked for. One loss still passed that the old check caught: a truck that lingers within 50 ms of the age of a ghost that took its sightings. One scene can't tell that from the record above, so the check now reads on. The truck's own track must be seen again within six scenes, still believed, and no later than any weak track beside it. Six of the ten losses passed before that.
