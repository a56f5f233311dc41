# A tracker that one vehicle can't move

## The problem

0.3.0 averaged the current sightings, each carried on by its own velocity, and left out only those that the judge had marked. The adversary moved a
truck 1.1 m with a lie of 2 m, and turned it 39°. One vehicle's false velocities got four of five honest ones down-weighted. A track had no variance,
gates were fixed, and twins, echoes, debts and heirs each had a mechanism.

## Options

| option | why not, or why |
| --- | --- |
| a Kalman filter with clipped innovations (not built) | the judge needs each track without one group's sightings, which a filter can't give. Honest errors last for seconds, so filtering over time gains little, and a fast sender would weigh more |
| a list of votes on each track, and a median (not built) | exact, but each report costs its objects times their witnesses, which at the junction are up to 60 |
| **running sums, with each vote weighed against the others when it is cast** | constant cost. The fleet's reports are the iterations of a reweighted fit |

We feared that the third would be stuck with whoever spoke first. It isn't: on the liar's next report its own vote is out, the rest agree, and it is the
outlier. That needs weights that never reach zero. Geman and McClure's weight on sizes did, at a claimed 100 m, and the truck stayed 32 m long. So
only position, which a gate bounds, has it, and the rest have Cauchy's. Sums are whole numbers, since a weight of 1e-4 is below a float sum's drift.

Robust weights cost nothing on honest traffic. Means over twelve recordings of all generators, each change alone:

| change | fused error, m | id changes, % | ghosts and copies, % |
| --- | --- | --- | --- |
| none | 0.276 | 0.32 | 7.38 |
| no robust weights on place and velocity | 0.280 | 0.36 | 7.50 |
| gates of 2, or 4.5, variances and not 3 | 0.276, 0.276 | 0.31, 0.31 | 7.80, 7.00 |
| a vote may have 70% of the others' precision, not 40% | 0.275 | 0.30 | 7.38 |
| alignment's inertia 8, not 3 | 0.275 | 0.31 | 7.41 |
| a continuity cost of 1, not 0.5 | 0.276 | 0.33 | 7.53 |

We took 4 variances and an inertia of 6. Letting only a track with over two rounds of evidence linger for 600 ms took ghosts down by a tenth (`town.toml`:
7.0 to 6.5%), and left as many well-covered objects verified. The checker doesn't count thinly seen real objects that leave sooner.

Against 0.3.0, fused error is worse on `town.toml` (0.315 to 0.327 m), with research-grade sensors (0.43 to 0.45) and on four of seven other makes, by up to
0.02 m. It is better at the junction (0.19 to 0.15), on the worst raycast make (0.49 to 0.42) and with real errors (0.18 to 0.14, and 0.24 to 0.15).

## Alignment's anchor

Vehicles align to a consensus of aligned vehicles, so a bias is multiplied by one over the anchor. At 0.3.0's 2% that is fifty times, which is why velocities
that lagged by 4% dragged objects.

| anchor | lagging velocities | a true report, then one shifted by 2 m | fused error, `town.toml` |
| --- | --- | --- | --- |
| 10% of each vehicle's own correction (7226601) | over 0.3 m | | 0.315 |
| 7%, with the reference carried by the vehicle's own last step (ee4d888) | under 0.3 m | the scene walked off by 2.8 m, and false cars were verified | 0.322 |
| **30% of the mean correction at each object (81c7765)** | under 0.3 m | under 0.2 m | 0.327 |
| the same at 15% | | | 0.317, but 0.159 against 0.149 with real errors |

Our wrong guess was that the bias was the fault, so the second row removed it. The adversary then made its own: the liar's alignment fits the mean of its two
reports, so the one that stands is always off the same way. A pull on a vehicle's own correction can't be strong, since it leaves that share of the
vehicle's error in place. A pull on the mean leaves none. The vehicle itself must be in the mean, or two vehicles overshoot each other.

## Beliefs across a takeover

| option | lost beliefs in the fault simulator |
| --- | --- |
| date all restored tracks by the first reports, and widen their gates (ee4d888) | about 1 seed in 300: a slow clock, or a cropped view, misdated them |
| and show a belief that was hard to find only from the next commit (not committed) | worse. The next leader finds it harder still, so any such threshold is one that it falls beyond |
| **and let a sighting in no gate take the restored track on whose path it lies** | none in 4,000 seeds |

0.3.0 degraded scenes until such a belief was saved again, which is sound and cost 170 ms. Without that, a belief could still be lost between two takeovers
that followed a long outage. A truck on a bend showed it, for outages of 3.96 to 4.2 s: the first leader just found it, showed it and died, and the
second just did not. A wider search only moves that edge. So scenes are degraded again until the next commit, but only once a believed, moving track is
found that had been lost for 2.3 s at the takeover. An ordinary takeover has none. No outage from 0.5 to 8 s now loses the truck.

## Ids

Taking the older of two ids left 3% of objects in two scenes with two ids, against 29% in 0.3.0. A region whose own vehicles don't see an object sends no view of
it, so its neighbour never hears the older id. With the newer taken once the older is unused, no vehicle had two, and 0.5 to 5% of pedestrians did.

## A liar that falls silent

The adversary reported a phantom at 0.6 Hz. Its track was pruned after 1.3 s, with the witnesses' misses, so each report started a new one that nobody had
yet denied. Giving no weight to senders under 1 Hz would have left a liar that mixes short and long gaps. Storing the last ballot with the voter would
have convicted with no witness to name. So a denied track lives for 5 s and witnesses go on voting on it (3913721), and the lie is caught in about five reports.
That exposed a fault in pairs: after an outage on a bend, a phantom's pair followed the coasted track, or the liar's own body, and not the new sighting
(385d650). I first blamed the order of findings, and then the late look. Changing either did nothing, and only a trace of the looks showed the cause.

## Cost

Instructions and mispredicted branches for each report of `town.toml`, by cachegrind, for the tracker and the engine without the judge:

| step | instructions | branches |
| --- | --- | --- |
| 0.3.0, with its sight and judge | 196,000 | 707 |
| the first version, with misses kept apart from sightings | 162,000 | 811 |
| candidates and looks without unpredictable branches | 147,000 | 469 |
| wider vectors | 138,000 | 473 |
| pricing only claims that have a close rival, and the new anchor | 134,000 | 426 |

[A later pass](less-work-for-each-report.md) went further. The profile was flat. Votes are still taken out and cast again with each report: taking one out is how the judge gets its reference, and the two together
are a sixth of the instructions. Views are matched by id, so a report is searched for once. Shaping boxes and headings from every fourth report would save
about 6% more, by estimate, and was not built.

A heap of 255 sightings on one spot cost ten times a spread list, mostly in sorting its options. Thinning heaps before association made it the cheaper. The dearest
list that we then found, pedestrians 0.6 m apart with the largest sigma, costs about twice one at 3 m.
