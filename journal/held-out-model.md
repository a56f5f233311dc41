# A second sensor model that nobody fits to

## The problem

A prototype of this detector flagged 0.6% of honest vehicles on its own simulator, and 8.3% on one that somebody else
wrote. A figure measured where the detector was tuned says little about a city.

## Options

| option | why not, or why |
| --- | --- |
| Fresh seeds of the one simulator | They share its occlusion rule, its error processes and its habit of sending every field |
| Real recordings | The public ones are minutes long, with one or two vehicles. A false-flag rate of 0.5% takes 250 hours |
| A second generator, written first and then sealed | Chosen: `bench/holdout`, commit 67fd519 |

It was written from the file formats, the published error rates and the definition of production grade alone, by a model
that had read neither the simulator's sensors nor the detector. Its author read the detector afterwards, to build the
ablation. Since then its errors, sight and traffic have not changed. Two things did, in 94f7c68: two liars may no longer pick
one target, and the make of sensor has a seed of its own, so that calibration can use another town.

The detector's author never ran it. They were sent totals every ten minutes or so: false flags by kind of flag, and the
share of each lie caught, with general advice drawn from the file formats. That is still a leak, so the final figures use seeds never run before.

## How it differs from the simulator

Each seed draws a town, a make of sensor, one of two occlusion rules, the height of the sensors above the roof, and
which optional fields the whole fleet sends. A poorly seen object stays found or lost for seconds, by a hidden variable.
Ghosts may be shared between vehicles.

Over 400 ten-minute drives in clear view it misses 1.15% of vehicles and 3.28% of pedestrians, and 88% of the drives have a
miss of a second or more. The definition leaves open how much longer "some" misses are. Here they are log-normal, and
a tail as heavy as a research detector's would put every target out of reach. That is an assumption, and no measurement.

## What it showed

Honest vehicles flagged in ten minutes:

| detector | simulator | held out |
| --- | --- | --- |
| 0973046, the first | 237 of 250 | 246 of 289 |
| 5239299 | | 47 of 321 |
| 453b54d | | 93 of 363 |
| 853c7ed | 3 of 375 | 52 of 416 |
| 3b92404 | | 27 of 339 |
| 3bbec41 | 15 of 1,500 | 168 of 1,540 |
| 6e51f2c | 13 of 1,500 | 124 of 1,659 |
| 50ac70a | 14 of 1,500 | 158 of 1,580 |

So the prototype's failure came back, at the same size, and is not cured: 0.9% against 7.5 to 11% in the last three runs. Nearly all are flags for
hiding. Making every limit 1.4 times as long removed under half of them, so they are long spells, most likely of a view that the
detector takes to be clear and that isn't.

## Finding a cause without looking

The sealed model could say that something was wrong, and not what. Two open experiments stood in for it.

- **Withholding fields from the simulator's reports.** At 853c7ed, of 125 drives, 2 were flagged with every field, 9 with
  no boxes, 7 with no velocities, 4 with no sigma or confidence, and 3 with no ids. The simulator had always sent them all.
- **A throwaway third generator**, of platoons on one straight road with flat, two-dimensional shadows. At 453b54d it drew
  2 to 5 false flags a driving hour, for trucks behind cars among others. At 853c7ed it drew 0 to 1.3.

Later, no single change to the simulator brought the gap back: a dense grid, narrow fields of view, lists cut to 40 objects, or 30%
trucks with no boxes each gave 2 to 4 flagged drives of 125.

A wrong guess: that the held-out model had a bug that dropped objects in plain sight. An audit with exact geometry and no
detector found, in 32 hours, no vehicle in wholly open view that was missed for 2.5 s.

## A check that was too strict

The checker at first called any use of a version replaced over 2 s before a rollback, and replay broke that about once in
200,000 reports. A region that meets a vehicle again uses its own last committed stamp until its next commit, unless the new
one discredits it. No promise forbids that. Since fce668f such use must go on for 500 ms, which a reset dossier always does.
