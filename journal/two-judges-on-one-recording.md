# Two judges on one recording

## The problem

Too few hidden trucks are caught in 3 s (G10), and release 0.3.0 caught more on flatland and raycast. [An earlier comparison](heights-and-onsets.md) used a poor copy of its rules, and the
trees over runs had not been refitted since a car of unknown height became a van. Figures are flatland / raycast / validation, and the validation set was read for totals only.

## The outcome

Two changes of mechanism are kept: [a listed neighbour keeps its shadow](bugs/DM1-a-voted-down-neighbour-casts-no-shadow.md), and the van is lower where a make seldom loses objects behind cars.
No refit and no new feature beat the present trees at the same false flags on the validation set. Asking both judges to agree would, and is not built.

## Why trucks are missed

We printed the first three witnessed seconds of every late liar at seed 8100000. Most had a run of full length, behind cars that their make sees over, and the trees found it too weak. Honest runs
behind a van, or a car a little taller than the sensor, look the same. With no bar at all, 88 / 88 / 95% would be caught, so the bar decides, and the validation set's 2% decides the bar.

| a truck's bar, nats | accused of hiding a truck, % | trucks in 3 s, % |
| --- | --- | --- |
| **3.7** | 0.41 / 0.29 / 1.04 | 64 / 54 / 58 |
| 3.3 | 0.45 / 0.37 / 1.70 | 68 / 57 / 62 |
| 2.7 | 0.62 / 0.66 / 3.63 | 73 / 62 / 68 |

These are offline, on the 1,800 recordings of `fit-built-in runs` and 300 of the validation set, before the lower van.

## The van

A make's rate of misses behind cars can't tell whether its town has vans: the median is 0.3% both on flatland, which has none, and on the simulator with its heights left out. It does set raycast apart, at 1.3%.
So the van stays 1.9 m high from 2%, and for an unknown make. Below 0.8%, these were tried at seed 8100000:

| its height, m | flatland's trucks in 3 s | the simulator with no heights or no sizes: accused in 40 drives, and of hiding a truck or bus |
| --- | --- | --- |
| 1.9 | 61% | 0.6%, 0 |
| **1.7** | 67% | 1.2%, 5 |
| 1.5 | 70% | 4.9%, 36 |

This is a trade, and it is paid by fleets that give no heights and have vans. Those trials began the rise at 1% and ended it at 2.5%.

## Release 0.3.0 on the same runs

Its own program judged the same recordings, which these three generators make alike in both releases: 80 drives and 70 runs of lies each, at seed 8100000.

| judge | accused of hiding anything | trucks in 3 s, % |
| --- | --- | --- |
| 0.3.0 | 24 / 15 / 20 | 80 / 58 / 62 |
| today's | 7 / 10 / 20 | 67 / 50 / 63 |
| either | 27 / 22 / 37 | 86 / 63 / 71 |
| both | 4 / 3 / 3 | 61 / 44 / 54 |
| today's, with the bar at 2.7 | 7 / 15 / 65 | 73 / 56 / 70 |
| both, with that bar | 4 / 4 / 6 | 67 / 48 / 58 |

Counting every cause, 0.3.0 accuses 54 / 34 / 26, and today's judge 19 / 24 / 23.

**The two err on different vehicles.** The last row is off the curve on which every single judge has lain: a third of the false flags, for 0 to 5 points of catches. But these are two whole programs,
each with its own tracker, shadows and rates. A copy of 0.3.0's sureness on today's views gained only 1 / 4 points as features, at 0.5% of false flags. So we take most of the gain to come from a second, independent
account of the view, and not from the rules. That would double the judge's work and its stored state, and catch no more than today. It is the best lead for fewer false flags.

## More features

The trees were fitted on two thirds of those 1,800 recordings and scored on the rest, by turns. The bar is set for 1.2% of false trucks on the validation set. The present trees were fitted on these very recordings, so their row is flattered.

| features | accused of hiding a truck, % | trucks in 3 s, % |
| --- | --- | --- |
| the present trees | 0.45 / 0.33 / 1.2 | 65 / 54 / 60 |
| the same features, fitted again | 0.49 / 0.50 / 1.2 | 68 / 56 / 58 |
| and the angle to the nearest far sighting, and the count of shared sightings | 0.41 / 0.42 / 1.2 | 67 / 56 / 58 |
| and the view 1.3 s before the vanishing, from the tracks' velocities | 0.45 / 0.46 / 1.2 | 68 / 56 / 58 |
| all 25 new cues (committed, then removed) | 0.41 / 0.42 / 1.2 | 67 / 56 / 57 |

- At equal false flags on flatland itself, the 25 cues gain 5 points there and 1 on raycast. They don't carry over.
- **The witnesses' flicker,** as the run's mean share of them that miss the object too, is among the refit's features. Leaving it out changes flatland and raycast by under a point, for trucks and for smaller objects.
  0.3.0 counted it over the track's recent past, which [an earlier fit](evidence-across-runs.md) found to add nothing either.
- **Telling the trees each make's true optics** gained about 3 points. So better live rates have little to give.
- For cars and people a refit only tied, and caught fewer people.
- The view trees were not refitted. Every vote on a phantom rests on them too.

## On the confirming seeds

These are at seed 6200000, with the simulator first. The last row also has [the changes for phantoms](bugs/G9-too-many-accused.md).

| judge | accused of hiding | accused of anything, % | trucks in 3 s, % |
| --- | --- | --- | --- |
| 0.4.0 | 13 / 16 / 20 / 54 | 1.4 / 2.6 / 4.9 / 3.7 | 93 / 67 / 54 / 54 |
| before (7015ad8) | 15 / 11 / 13 / 15 | 1.4 / 2.8 / 3.6 / 1.1 | 97 / 61 / 50 / 55 |
| after | 14 / 11 / 10 / 22 | 1.1 / 2.1 / 2.9 / 1.5 | 97 / 66 / 49 / 57 |

So the fall in false flags for hiding on seed 9700000 hardly carried over, and the validation set has seven more. Raycast still catches fewer trucks than 0.4.0.
