# GJ5: three honest vehicles that share a drift are flagged for phantoms, and held

Found by a tester of the judge. It is a regression, and what [GH1](GH1-two-vehicles-drift-together.md)'s fix leaves.

**The promise.** A vehicle whose position is lost loses its weight and is not accused. GH1 made that hold for two that drift together.

**How it showed.** Twelve cars with exact sensors stand on a ring of 25 m, round six other cars. From 5 s, three neighbours' positions drift 8 m north in 10 s.
In both of two runs on three nodes, two of them were flagged for phantoms 9 s into the drift, and held. With four that drift, two or three were flagged, one of them for hiding.
7015ad8 flags nobody in those runs, and neither judge does if one car drifts. `replay` flags one of three, among eight cars or twelve, and also for 6 m, or over 20 s. 7015ad8 flagged some other such drifts, mostly later.

**Cause,** from reading. Each of the three has two seconders for its shifted sightings. `shares_a_misfit` gives up if two others see the vehicle's body where it claims to be, and `fitting` takes two for witnesses, so
they are not lost. [FC2](FC2-three-inventors-are-never-caught.md)'s `refusal_of_several` now lets the majority convict them of each shifted car. The test of a fit should not count what a majority denies.

**To repeat.** With tests/live/sketch.py, put `ring(12, (0, 0), 25)` and cars at (12 cos 1.1j, 10 sin 1.1j) for j from 0 to 5. Add the drift to the `lat` of the reports of v0 to v2.

**Fix.** A sighting that several share and more deny no longer counts as a fit, so such vehicles are lost as two are. And several are not convicted of a phantom if one shift puts it, and two more sightings, on witnessed
objects that the report lacks. Of 18 drifts of three or four cars (4 to 8 m, with noise or without), 13 ended in a flag, and 2 do now. With 7015ad8 it was 4.

**Cost.** Three colluders keep their weight if they also leave out three witnessed objects at one offset from their phantoms. They answer for those misses, and the phantoms are not verified.

**Tried first.** The first half alone left 9 of the 18. Counting any sighting that fewer see than the object that it is shifted to down-weighted one more honest vehicle of 6,813 on raycast.

## Slow drifts

**Cause.** Alignment takes up 2.2 m of a drift by a shift, and more of it by turning the report, so that no one shift mends what is left. Wide gates keep many sightings matched to their objects meanwhile, and those counted as fitting.
The vehicles were then not lost. They were flagged for moving or hiding their own bodies, and their sightings got bystanders flagged too.

**Fix.** The shift is also tried without the alignment's turn. It may mend a sighting that is matched already, or whose object only has more witnesses. Each of those counts for half of the four that it takes.

We replayed 64 drifts of two to four cars, of 3 to 8 m, each until 25 s after its end. A flag was raised in 28 of them, and a bystander was accused in 7. Now no flag is raised, and no bystander is accused.

**Cost.** A vehicle that stays lost for over 15 s is down-weighted, as ever. That now happens in 46 of the 64, all of 4 m or more. A vehicle was flagged or down-weighted in 37 before.

**Tried first,** in a working copy. Counting matched sightings, with the turn left in, left 18 of the 28. A tolerance that grows with range left 26.
Counting every mended sighting in full left none, but down-weighted four more of flatland's 6,874 honest vehicles, in makes whose reports often have only four or five sightings.

**Evaluation,** with the fixes of EH4 and GJ4, on seed 8100000.

| | simulator | flatland | raycast | validation |
| --- | --- | --- | --- | --- |
| honest vehicles accused, before | 13 | 19 | 23 | 22 |
| after | 13 | 20 | 23 | 23 |

No share of lies caught in 3 s or 10 s moved by more than a point. Only flatland was measured after the last change, the count of a half.

**Tests.** The first two in `tests/live/test_drifts_and_old_phantoms.py`.
