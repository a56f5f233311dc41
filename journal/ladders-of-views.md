# Ladders of views

The ladders remain, but a rung is no longer blamed or not: see [Length and sureness](length-and-sureness.md). This design is last in b32936d.

## The problem

[Seven kinds of sight](kinds-of-sight.md), each learned apart, failed both ways on [two new generators](generators-for-diagnosis.md). They
blamed trucks that were 50 to 70% visible, and were too slow to trust the view of a truck behind cars in worlds where cars hide nothing.
That design is last in 91dc79c.

## What the data said

We recorded each look at a truck in 190 worlds, with its exposure by exact rays. The share of looks that were 1.5 s or more into a run
of misses, for trucks with nothing tall in the way:

| the world's rule | open | 80% shows over cars | 55 to 68% | under 40% |
| --- | --- | --- | --- | --- |
| only a taller object hides | 0.0 to 0.1% | 0.0 to 0.1% | 0.1 to 0.7% | 0.0 to 0.8% |
| solid boxes | 0.0% | 0.2 to 0.4% | 9 to 13% | 32 to 34% |
| every object hides | 0.0 to 0.3% | 0.2 to 13% | 51 to 65% | 16 to 76% |

A safe view and an unsafe one differ by a few looks in a thousand, which a region can't measure in time. But the worst views differ by a factor
of fifty between the worlds, and show it within seconds. So a view is trusted on the evidence of the views below it.

## How well can it be done?

We trained gradient-boosted trees on 18,000 long runs of misses, with 40 features: each share's mean, extremes and change at the onset, how long
the truck had been seen, and the world's true miss rates, in hindsight. They were cross-validated by world. On raycast they caught 50 to 64% of
liars at 2% false flags, and 30% at 1%. On the simulator they caught 99% at any setting. The hand-made rules are at about that frontier,
so we stopped there. The limit is the knowledge of the view: 0.2 m of error in a car 5 m away moves its shadow by 1.6 m at 40 m.

A wrong guess: we expected a change of view at the onset to tell honest losses from lies. It added nothing. Most honest ones happen in a standing
queue, in a marginal view that doesn't change. That is why views must be swept, and why an earlier run on the same object counts in the vehicle's favour.

## Options

False flags for hiding a truck or bus, and hidden trucks caught in 3 s, on raycast. Rows in one group share their seeds. None of the losers was committed.

| option | false flags | caught |
| --- | --- | --- |
| *in 733 drives' worth* | | |
| each rung by its own and the next one's blindness, and a third ladder by the height that shows | 22 | 60% |
| the same, tolerating twice the blindness | 52 | 64% |
| no third ladder, and the worst rungs must be nearly clean too | 11 | 50% |
| and samples of a standing scene count for a fifth | 10 | 50% |
| *in 1,031* | | |
| a rung may be blind in 1.5% of looks | 35 | 40% |
| in 0.5% | 24 | 39% |
| shares smoothed along the run | 32 | 40% |
| the sensor on the roof, and not 15 cm above it | 27 | 40% |
| a standing truck is blamed only in the open | 12 | 30% |
| *in 1,025* | | |
| 1.5% | 17 | 50% |
| 0.5%, a sensor 5 cm above the roof, and no credit for time in a doubtful view | 7 | 45% |
| and one curve of surprise for a whole run, with unswept time put by (kept) | 6 | 53% |

The last row mended a fault. A run that began in a broken view, with a grace, and went on in an open one skipped the steep start of the curve.

Capping what one run may teach, so that liars couldn't spoil a rung, was the worst mistake: 61 false flags for trucks in 675 drives, against 9
once it was lifted, along with two smaller changes. A standing truck that is seen teaches for ever, so one that is missed must too.
