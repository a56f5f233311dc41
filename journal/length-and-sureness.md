# Length and sureness

## The problem

With [ladders of views](ladders-of-views.md) (b32936d), 2.5% of honest drives were flagged on the held-out model, which breaks the fifth promise,
and 4 to 5% on flatland and raycast. Only 50 to 73% of hidden trucks were caught in time there, and 1% of hidden pedestrians.

We traced each false flag on the three open generators to its truth. They were of two kinds, with opposite cures:

- A **true error**: a lapse or a ghost. Its length has a steep tail, so a longer limit cures it.
- A **matter of sight**: a view that is worse than our geometry says, or a real object that the others can't see. It lasts as long as the traffic
  stands, so no limit cures it.

One number, a look's clarity, stood for both: it slowed the clock. So a doubtful view convicted the honest in the end, and caught liars too late.

## Options

False flags in ten minutes, and lies caught in 3 s, as simulator / flatland / raycast.

| option | false flags | hidden trucks | |
| --- | --- | --- | --- |
| clarity slows the clock (b32936d) | 1.2 / 4.2 / 5.0% | 95 / 71 / 52% | |
| boosted trees on each run's features, for trucks alone | 0.5% | 96 / 79 / 53% | a bound, and never a candidate: it would be fitted to our own generators |
| extrapolate each region's curve of misses to the view in hand | | 54% on flatland | too few failures to extrapolate from |
| a formula with 39 fitted parameters | | | good only on the worlds that it was fitted to |
| two accounts, both earned whether or not anyone watched | 14.7% | | runs built up unwitnessed, and convicted once witnesses came |
| **two accounts, for misses earned only before two witnesses** (measured shortly before 856bbb7) | 1.2 / 2.7 / 4.3% | 95 / 79 / 63% | kept |

The four middle rows were measured on recorded runs or in a working copy, and not committed. The trees told us where to look. The view at
the moment that the object vanished mattered most. Wider margins, a ray to the centre, and the vehicle's history added nothing.

The same split suits phantoms. A ghost's age doesn't depend on who looks, so its clock runs unwitnessed and through pauses. Only the
refutation needs witnesses. That raised flashed phantoms from 83 / 71 / 65% to 89 / 82 / 86%, and let hidden pedestrians have a limit under 3 s.

## How far to trust a view past cars

Where lower objects hide nothing, a truck behind a car is in plain view, and is the commonest lie that we missed. Cells give false flags for
a truck or bus, and hidden trucks caught in 3 s. Each group shares its seeds. These losers were not committed, nor were those of the next section.

| option | flatland | raycast | simulator |
| --- | --- | --- | --- |
| *in 1,270 drives each* | | | |
| what only lower objects hide counts for 0.6 at most | 10, 74% | 16, 52% | |
| for 0.9 | 11, 80% | 66, 61% | |
| a lower bar for sureness, 1.1 | 13, 81% | 27, 61% | |
| 0.95 where such views are blind in under 0.5% of looks, and vans count as tall | 10, 80% | 39, 61% | |
| *in 830, and 1,250 on the simulator* | | | |
| 0.6, and vans count as tall | 4, 73% | 12, 51% | 4, 96% |
| 0.95 under 0.3% | 5, 80% | 23, 54% | 17, 96% |
| **and only if a quarter of the truck shows over** (6840b8b) | 5, 80% | 14, 52% | 5, 96% |

We guessed that vans caused raycast's flags, since most of the cases had one in the way. Counting them as tall changed little: half of those
worlds send no boxes, and tall cars took their place. What the flags had in common was that none of the truck showed over the obstacle.

## A busy junction

We had tuned on streets. At the 300-vehicle junction each vehicle has many more objects in view, and 3.9% were flagged in ten minutes. The same few
cars caused most flags for hiding a car: dark ones, which every vehicle loses more often. Counts are of 1,430 drives.

| option | false flags | cost on the streets |
| --- | --- | --- |
| as above | 56 | |
| a longer limit for an object that all have lately missed too often | 40 | 1 to 4 points of hidden cars |
| and no gain for a truck that peeps over cars | 33 | 7 points of hidden trucks on flatland |
| **or, instead, the shortest limit only in the open** | 30 | a truck behind cars takes 0.5 s longer, and one hidden half the time there is caught less often |

## What went wrong on the way

- **State that isn't stored dies with a leader.** A run that was not yet sure had no pair, so a liar whose leader died every 0.7 s began again each
  time. A plain miss now opens an empty pair, and the heir credits its length with some proof. The fault tests found this and two like it.
- **A run was charged twice** when a look that agreed, or a second ghost, reset its pair. With production sensors that was a few flags. With
  research-grade ones after `calibrate` it was most of 4.5 and 11%, which fell to 1.1 and 0.3% with two smaller changes (74fdd3c to 6c260b7).
- **A flood hid a lie**, from 63% caught to none, because a run's first look counted for 10 ms. The scripted test, which asks only that half be caught
  at all, passed.

## Faults and false flags

The independent check found that faults raised false flags where sensors were coarser than the model, nearly all in a region's first seconds. Counts are honest
vehicles flagged in 25 s of `streets.toml` at seed 9206 with `sensors.worst_grade=1`, on three nodes with a fault each second. With no faults it is 1.

| option | three runs |
| --- | --- |
| 67df1fb, in which long ghosts and taken-up lapses already teach after a takeover | 5, 7, 12 |
| a new leader charges on from what the pair holds, and not from today's curve | 4, 4, 3 |
| **and a commit includes the open misses that runs are holding back** | 1, 2, 1 |

Both causes hid in learning. Limits grow as a region finds its sensors dim, so the heir saw a ghost as undercharged. And long runs hold most of the misses,
and died with their leader, so the sensors looked better than they were. On three other seeds, two runs each, 11 false flags became 1.

At first (75b3cfe) the heir charged on from the pair's sum under any limit. The independent check showed that this let a liar's earlier bursts pay for its next, so that a
truck hidden on and off took 4.8 s under takeovers in place of 2. It now does so only where the limit has been stretched.

## What is left

The held-out model was read three times, for totals only: 1.0% at 856bbb7, 1.2% at 6c260b7 and 0.5% at 727226a, each on new seeds. Its hidden trucks stayed at
58 to 62%, so whatever hides them there is not what we mended on flatland. The cost of the change is time: a steady phantom takes 2.5 s, and took 2.2.

Of 227 false flags in 7,700 drives, 26% were for trucks and buses, 26% for smaller hidden objects, 33% for phantoms and 13% for alterations. On flatland
and raycast about 1% of drives have a true ghost of 2.5 s or more, and 0.3% a car's lapse as long. Nothing tells those from a lie in 3 s, so 0.5% can't
be had there with 99% of phantoms. Giving up hidden pedestrians would save a seventh of the flags. We kept them: on the simulator they cost 0.15% of drives.
