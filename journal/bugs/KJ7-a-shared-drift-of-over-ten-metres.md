# KJ7: honest vehicles that share a drift of over 10 m are flagged for phantoms

Found by a tester of the judge's last fixes. It is what the fix of [GJ5](GJ5-three-that-drift-together-are-flagged.md) leaves. The known issue is only of slow drifts of 4 to 6 m.

**The promise.** A vehicle whose position is lost loses its weight and is not accused.

**How it showed.** Three of eight exact cars drift 12 m in 3 s, and stay there. All three were flagged for phantoms, twice each, in two runs on three nodes. With 8 m nobody is. 0.4.0 flagged two, for altered objects.
In `replay`, drifts of 12 or 15 m by three or four cars ended in flags in 6 of 24 cases, and on 0.4.0 in 9. In three of the six, 0.4.0 flags nobody. A sudden jump flags nobody.

**Cause,** from reading. `mended_by` looks for no shift over `kFarthestSharedErrorM`. The three second each other, so nothing is astray, and `refusal_of_several` convicts them.

**To repeat.** Use GJ5's scene with eight cars, three people at (0, 0), (3, -2) and (-4, 1), noise of 0.1 m, and a drift towards 115 degrees.

**Fix.** Shifts of up to 30 m are tried. The tester's script passes.

That left four of twelve that drift 25 m, into the middle of the ring on which they all stand. GJ5's fix for slow drifts mends those too: none of 42 drifts of 14 to 28 m ends in a flag.

**Tests.** `test_nor_are_they_if_they_drift_far` in tests/live/test_drifts_and_old_phantoms.py, one of whose cases failed without the fix. `test_four_that_drift_into_the_middle_of_the_rest_are_not_flagged` shows the rest.

**A cost that has gone.** The first fix (839ac989) down-weighted five more honest vehicles of 13,700, on flatland and raycast. With GJ5's change, the three on raycast keep their weight. It also freed some colluders (NJ2).
