# EV4: a vehicle that is enrolled for its poor positioning is flagged and held for it

Found by a tester of the clients and connectors.

**How it showed.** On three nodes, a car's position went 4 m out, and its reports said `sigma = 3`. Enrolled with `--max-sigma-m 5`, it got three held flags for moving its neighbours.
With the default profile, the same reports got none. Over five streets and three errors (4 m with a sigma of 3 or 5, and 3 m with 2), 6 of 15 such cars were held, against none of 15.

**Promise.** `max_sigma_m` bounds "the error that it may claim" (docs/deploying.md), and an honest vehicle that owns to a poor position is not judged (J57, T27, D3).

**Cause.** `owns_to_a_misfit` gives J57's excuse only to a sigma above the profile's greatest. A sigma within the profile is trusted to widen the gates, but those are capped, and the error is still judged as a move.
So a larger `max_sigma_m` takes the excuse away and gives nothing in its place. `replay` can't show it, since it has no profiles.

**To repeat.** Three cars stand at (0, 0), (-22, 7) and (12, -7), and list each other exactly. After 3 s the first gives its position 4 m north, with `sigma = 3`. Read `flags list` 8 s later.

**Fix.** A sigma over 1 m owns to a poor position, whatever the profile allows. How many sightings fit is counted within 1 m, and not by the tracker, whose gates such a sigma widens. All three errors above now raise no flag.

**Test.** `Bearings.AVehicleThatOwnsToAPoorPositionIsLostWhateverItIsEnrolledFor` in `tests/trust/bearings_test.cpp`.
