# Sensors that slip (G9, G21, Q1)

## The problem

A mixed fleet had 5 to 6% of its honest vehicles accused in ten minutes, where 2% is promised. We printed every long run's pair, findings, rates and nearest true object, for honest vehicles and liars alike.
That was `fleet/.*/(fine|rain|fog|night|low_sun|jam|canyon)` and three generators' single makes, with `--seconds 100 --makes 200`, on seeds from 2100000 and 2200000. The tracing patch is not committed.

| the 208 accused | about | liars caught in 3 s by the same route |
| --- | --- | --- |
| a truck, by the rule for plain view, in a view with no margins or beyond 38 m | 44 | 43 |
| a truck, by that rule, near and with room all round | 10 | 148 |
| a truck, by the trees | 5 | 519 |
| anything smaller that is missed | 38 | |
| a phantom in one run. A third are a real object, misplaced by up to 15% of its range, and most of the rest are ghosts of 2.8 to 6 s | 57 | 1,440 |
| phantoms and moves that add up in the slow sum | 22 | 1 |
| a move, mostly by a camera | 18 | 1,686 |
| a length, half of them beyond 50 m | 10 | |
| down-weighted while lost in a canyon | 6 | |

The first row is the known "make that is not yet known". It lasts longer than we thought, since a region needs five groups of the make that have each had ten half-hidden views. A roadside make is never known.

## The design

The judge already knew which sensors never slip. It now also knows which are apt to: by their make's count or their own, and never one that places things exactly. Only those get these:

- The trees may slow the rule for plain view for a truck too, if it is far off or shows narrowly. For smaller things they already could, but only once the make was known.
- A lone sighting near a like object that the report lacks in view has 30% of its strength, until its run has lasted 1.5 to 3 limits.
- A false length is slowed far off, as a camera's move was.
- A run adds 70% as much to the slow sum.

And a vehicle of a named make that is not yet known is given its own error of place, up to a camera's.

## The result

Seeds from 2400000, which guided nothing: 9,607 honest vehicles in 269 hours. "After" also has the other changes to the engine made meanwhile, and [neighbours' voices](bugs/RF5-a-boundary-accuses-the-honest-in-fog-and-at-dusk.md). We did not measure each change alone.

| the mixed fleet | before | after |
| --- | --- | --- |
| accused | 87 (5.4%) | 69 (4.3%) |
| for a hidden truck; anything smaller | 22; 10 | 14; 9 |
| for a phantom | 34 | 29 |
| for an alteration | 16 | 14 |
| down-weighted | 5 | 3 |
| hidden trucks caught in 3 s, and in 10 s, of 398 | 235, 272 | 222, 258 |
| phantom people in 3 s, of 567 | 471 | 466 |
| moved cars in 3 s, of 765 | 597 | 611 |

**The promise is still not kept, and eight fewer accused for trucks cost thirteen catches.** A liar can earn these allowances by slipping on purpose.
With one make, the accused went from 4 to 3, and no catch changed. Nor did any of 400 plain liars with exact sensors.

**The first two allowances were then undone,** apart from the one for smaller things. A tester showed that ghosts alone buy them, and that the brief's own hidden truck then took 7 s ([JG2](bugs/JG2-a-sensor-with-ghosts-hides-a-truck-for-longer.md), JG5).
The table above is from before that. What is left was not measured again, and lies between its two columns.

## What failed

| tried | seen |
| --- | --- |
| a truck's bar at 3.0 nats, for 3.7, to win those catches back | Offline, 0.8 nats gave 24 more catches for one more accused. On the validation set it gave 5 points of trucks, and took the accused from 4 to 10 |
| a stray sighting's time counts for 30% | A moment of it makes a catch late. `PlainLiars` fell to 93% |
| a sighting that is taken for a real object pauses its phantom's run | We saw no fewer accused for phantom people |
| a jump goes on slowly through a miss with no like sighting near | The same three were accused, and up to 7 moved cars of 1,101 were late |

## What is left

- Ghosts that last 2.8 s or more in a clear view, which are about a sixth of the accused, or nearly 1% alone. They are a phantom's reports. Only a limit over 3 s would spare them.
- Trucks that fog or rain takes at 9 to 15 m, while the sensor sees other things twice as far off.
- A low sun's first seconds, before three of a make have shown it.
- Position errors in a canyon, where a report has too few objects to show a shift.
- Half of the accused phantoms are beyond 31 m, and hardly any of our liars' are. We did not use that, since a liar picks the place.

The ceiling, which is what a judge that knew the true views could do, was not measured. A drive of 100 s is mostly a beginning, so these figures probably overstate a drive of ten minutes.
