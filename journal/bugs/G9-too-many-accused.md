# G9: too many honest vehicles are accused

Found by a review of 0.4.0's figures and code.

**How it showed.** [Detection](../../docs/detection.md) has the figures.

**Cause.** Honest runs of errors overlap with lies in length and strength. [Trees over runs](../trees-over-runs.md) has what was tried.

**Fix.** Still open. The rates hardly moved. [Evidence across runs](../evidence-across-runs.md) has the attempts.

**Test.** `test_under_two_in_a_hundred_honest_vehicles_are_accused` in `tests/live/test_open_rates.py`, expected to fail.

**On other seeds.** With every fix merged, `--seed 9700000` (80 drives a cell) accuses 37, 37, 41 and 42 on the simulator, validation, flatland and raycast. 0.4.0 accuses about as many on the first
and last, and 26 on flatland. So the gain on the tuning seeds did not carry over. [L10](L10-real-people-taken-for-phantoms.md) has what was traced.

## Accusations for what a vehicle lists

Every honest vehicle that was accused of a phantom or an alteration, or down-weighted, on seeds 8100000 and 9700000 was traced with the votes that convicted it.

| cause | what was done |
| --- | --- |
| A real car that one vehicle calls a truck was looked for over other cars' roofs | It is looked for as a car |
| Many middling misses of a real object added up | Only the two surest count ([ZJ1](ZJ1-two-witnesses-catch-no-phantom-vehicle.md)). More is asked if another vehicle saw it lately, or it has long been tracked |
| A witness was blinded by something that nobody else knew of | Its vote is weighed by its own list (`trust/votes.cpp`). The nats are log ratios, measured on 75,000 misses of witnessed people and 35,000 of phantoms |
| After a ghost came just as a car was lost, the vehicle's own body, or the bare miss, stood for the moved car | A jump goes on only with a sighting that came with it |
| What passes a row hides one car and uncovers the next | A far jump needs a view of the object or a denial |
| A long box over a car, though witnesses had seen both | It is no second account of the car |
| A vehicle in a queue, which alone sees its neighbours, was taken to be lost | What another has seen, or is of another sort, is not astray. Two such cases are left |

These are the counts for those causes, before and after, with the share of phantom pedestrians caught in 3 s. Seed 6200000 was not studied, and its figures are of the final code.
Moved cars changed by at most a point.

| | simulator | flatland | raycast | validation |
| --- | --- | --- | --- | --- |
| seeds 8100000 and 9700000 | 28 to 24 | 44 to 32 | 46 to 39 | |
| seed 6200000 | 9 to 8 (0.5%) | 25 to 22 (2.0%) | 31 to 26 (2.3%) | 2 to 1 (0.1%) |
| phantoms caught there | 98% to 98% | 87% to 90% | 90% to 91% | 97% to 97% |

**What is left.** Over half are a sensor's own ghosts that last 2.5 to 4 s in clear view. Such a ghost is a phantom in all but intent, and the promise allows 3 s. Most of the rest, on flatland, are vehicles that
its traffic drives into one another.

**Tried, offline on the dumped votes of those drives, and not kept.**

| change | honest accused, flatland and raycast | phantoms in 3 s |
| --- | --- | --- |
| a limit of 2.65 s for a phantom pedestrian | 10% fewer | 0.3 to 0.9 points fewer, and 100 ms less slack for a fault |
| a limit of 2.75 s | 15% fewer | 3 points fewer |
| a run's clock starts at the first sighting, before any vote | 3% more | 0.2 points more |
| one sure witness gives a run strength | 3 to 9% more, and one liar could lower an honest vehicle's trust | 0.7 to 1.5 points more |

On flatland 0.4.0 caught 92% of phantom pedestrians. Without the largest shadows of doubtful boxes this judge gains three points there, and real people behind such boxes are refuted again, so they stay.

**On fresh seeds, with the refitted run trees and the later fixes.** `--seed 5300000` accuses 21, 20, 32 and 46 on the simulator, validation, flatland and raycast, where 0.4.0 accuses 26, 34, 28 and 55.
Flatland also catches fewer: 68% of hidden trucks against 72%, and 88% of phantoms against 94%. The phantoms have been 4 to 6 points down on every seed set since the fixes of ranks 2 and 3. Six of its accused were down-weighted with no flag.

**Since.** [Ghosts and phantoms](../ghosts-and-phantoms.md) cut the accusations for what a vehicle lists by a third, and won flatland's phantoms back. Its tests are `phantoms_test.cpp` and `close_quarters_test.cpp` in `tests/trust`.

**After those and DM1,** `--seed 5300000` accuses 20, 19, 22 and 35 on the same four, which is 1.2, 1.4, 2.0 and 3.0%. No generator is now worse than with 0.4.0 on both counts. That seed had been measured before, and guided no change.

**In a mixed fleet,** [sensors that slip](../sensors-that-slip.md) has 208 cases by cause, and five cures that took 5.4% to 4.3%. Two of them freed liars and were undone. The tests of the rest are in tests/live/test_spared_witnesses.py.
