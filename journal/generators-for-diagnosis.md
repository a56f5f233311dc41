# Finding out why the detector didn't transfer

## The problem

The detector flagged 1% of honest vehicles on our simulator and 6 to 10% on [the held-out model](held-out-model.md), and caught half as
many hidden trucks there. That model is sealed, so it can't say why. Stress variants of our own simulator had not reproduced the gap: they
shared its author's ideas of what can vary.

## Options

| option | why, or why not |
| --- | --- |
| Open the held-out model, and write another | The quickest diagnosis. But the one figure with a history would be spent, and the new one would have none |
| More variants of our simulator | Tried twice, and the fixes that they led to didn't transfer |
| More generators by authors who know only the formats, which may be diagnosed | Chosen: `bench/flatland` (e3c1c6f) and `bench/raycast` (b91586b) |

Each was written by a model that had read neither the detector, the simulator nor the held-out model. One was asked for a quick flat world,
and the other for a careful one with heights that would expose a fitted detector. Each seed draws its own conventions, and
`Recording::explain` tells the truth behind any place: what is there, how much of it shows, and why the vehicle does or doesn't list it.

## What they showed

The gap came back at once, and larger. At 91dc79c, in runs of 100 s worth about 680 ten-minute drives:

| | simulator | flatland | raycast |
| --- | --- | --- | --- |
| honest vehicles flagged in ten minutes | 2.4% (8 of 333) | 34% | 15% |
| hidden trucks caught in 3 s | 93% | 51% | 58% |

We read about 300 false flags and 100 late catches beside their truth. The causes, commonest first:

| cause | what was done |
| --- | --- |
| A truck half to three quarters visible, which some sensors lose for seconds, was taken to be in clear view | [Ladders of views](ladders-of-views.md) |
| Vehicles on top of each other, which crude traffic allows | A report with a vehicle on its own sensor is lost, not blamed |
| One of a group of pedestrians, seen by one vehicle, was a phantom | No blame within 2.2 m of a pedestrian that others see |
| A real car that one vehicle sees, and two fail to see through a poor view, was a phantom in the end | A weak refutation counts for nothing, where it had counted for less |
| Long vehicles side by side were ordered by their nearest corners | Rays against boxes |
| A far sighting landed on a neighbour of the object seen | No detail is blamed beyond 56 m |
| A ghost or a lapse that really lasted over 2 s | Longer limits, below |

## The limits

With geometry mended, real long ghosts were the largest cause on raycast: about 1% of drives at a limit of 1.9 s. Production grade is defined
by a typical longest ghost of 1 s, and says nothing of the tail. With a tail that falls as the 4.5th power, as raycast's does, each 0.3 s
halves them. The target of a 2 s median and the promise of 2% false flags can't both hold there, and the promise comes first. So the limits
for phantom pedestrians and trucks went from 1.9 and 1.85 s to 2.15 s. We tried 2.3 s: phantoms caught in 3 s fell from 98% to 91% on the
simulator, mostly because the stretches for doubtful ghosts then passed 3 s.

## Wrong guesses

- That a mended cause would leave a rate near the simulator's. Every fresh set of seeds brought new rare ones, and raycast stays at about 5%.
  A third of that is ghosts and lapses of over 2.2 s, which no rule can tell from a lie within 3 s.
- That research-grade sensors were safe after `calibrate`. On these generators they flagged 16 to 24%, through a slow sum that
  drained at a production tracker's rate, and limits for trucks and boxes that had too few long runs to fit. Both now follow the
  limits for cars, which gave 0 of 292 drives on the simulator, 2 of 394 on flatland and 11 of 427 on raycast.
- That one set of seeds settles a rate. The held-out model gave 1.55% at 4fee6ec, and we took the promise for kept. Fresh seeds at 3a3010c
  gave 3.45%. The first seeds at 3a3010c gave 1.55% again, so the code had not changed it: 1,500 drives are only 15 draws of a sensor.

The held-out model was run for totals only: in the middle of this work (2.75% of 764 drives, at 0d57545), on the three occasions above, and
once to count objects missing from scenes. Seeds 12000000 of the other generators were also used to check later rules.

## An excuse that the ladders opened

A partly blocked view no longer makes a witness in a new region. So an invented bus that one vehicle missed plainly, and another at 69%,
was never refuted, and hid a real truck from its inventor for good. `test_an_invented_bus_casts_no_shadow` failed from 0d57545 until 130a69a,
which counts the weaker miss against the shadow, though not towards a flag. Two misses are needed, so that one liar can't take away an
honest vehicle's occluder. On the same recordings of raycast and flatland, false flags went from 132 to 138 of 3,082 drives.
