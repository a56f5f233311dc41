# BR9: a vehicle with a slow clock takes a belief away from its object at a takeover

Found by fresh seeds of the fault simulator, as 70008034 and 70014950 on 7015ad8. They were the only failures in about 15,000.

**How it showed.** One vehicle's clock is about 0.3 s slow, and it is the first that a new leader hears. The truck is then shown at the prior, and its believed track 3.5 m ahead. The scenes were stale and truncated.
A script of just that, a slow clock and a restart of every node, lost the belief in 31 of 2,000 runs.

**Cause.** A restored track takes a sighting anywhere near its path, since either may be misdated, and moves to it. That ended with its first sighting, though one vehicle's date is no surer than the save's.
With no witnesses yet, nothing aligned the slow vehicle. The right sightings were outside the gate, and began another track.

**Fix.** Until two witnesses see it, a believed track that was restored still takes a sighting that has no other track and lies within 0.55 s along its path. The votes then place it, so the majority wins in either order.
The script loses none of 2,000.

**Cost.** For up to 2.55 s after a takeover, a new car close behind one that a single witness sees may be taken for it. It is still shown in its own place.

**Tests.** `SlowVehicleClock` in tests/faults/time_test.cpp plays the script's first 320 runs, of which 14 fail without the fix.
`TrackerTest.ARestoredBeliefIsLeftToOneFinderOnlyOnceTwoWitnessesSeeItThere` has the rule.
