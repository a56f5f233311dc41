# Who is still accused in a mixed fleet

We printed the pair behind every first flag in `fleet/.*/(fine|rain|fog|night|jam)`, with `--seed 8800000 --seconds 100 --makes 200 --drives 8`. The conditions share their streets, so a few cases count more than once.

| route | flags, of 83 |
| --- | --- |
| a truck, by the rule for plain view, while its region did not yet know the make | 21 |
| anything smaller, the same | 5 |
| that rule, with the make known | 11 |
| a miss, by the trees | 7 |
| a phantom person or rider in one run | 17 |
| a phantom vehicle in one run | 7 |
| radars' ghosts that add up in the slow sum | 5 |
| a moved or resized vehicle, seven of them from cameras at 37 m or more | 10 |

Two cures were tried, and neither is kept.

**An unknown make borrows the whole fleet's rates.** Until five groups of a make are heard, a truck in a partial view is taken to be in plain view. A census of all makes together ends that sooner.
On `fleet/raycast/fine` with 16 drives and 16 runs of hidden trucks, it took the accused from 13 to 10, and the trucks caught in time from 32 of 66 to 23. So the rule that accuses most also makes over a quarter of the catches. Calibrating the make is the way to have both.

**A late look gets the doubt about range that a fresh one has.** Five of those phantoms were convicted by a report that had no finding against it. The three that we read were real people, whom a camera put in and out of the gate at 30 to 40 m.
We guessed that the run grew from sightings that witnesses answered a report later, which are not tested for being a real person out of place. Testing them cleared one of the five, and another appeared in those six drives, so the guess was wrong and they are untraced.

## One make beside 0.5.0

[The manual](../docs/detection.md) has the figures for seed 4600000, which guided nothing. Over the three lies, 2,494 of 2,849 are caught in time, and 2,512 by 0.5.0. Flatland's phantoms are the worst cell, 3.6 points down, as they were before [the sun's rule changed](one-sun-for-the-city.md).

0.5.0's `evaluate` has no weather, and does not count people apart. We linked today's filter into it, and gave its checker only the true pedestrians. Each generator had `--drives 4 --lie-runs 2`.

| accused, with 0.5.0 in brackets | simulator, of 500 | validation, of 445 | flatland, of 320 | raycast, of 344 |
| --- | --- | --- | --- | --- |
| `--fog 15` | 1 (60) | 0 (65) | 2 (8) | 2 (78) |
| `--fog 25` | 0 (9) | 0 (4) | 1 (1) | 0 (21) |
| `--night 12` | 0 (83) | 1 (12) | 3 (7) | 1 (44) |

Together each row is under 2% in ten minutes, two of them by less than one vehicle. Three cells alone are over it, at 3.4 to 5.5%.
The jam is eight drives of the simulator, with `--set 'city.spacing_m = 260' --set 'traffic = {unconnected = 125, truck_share = 0.25}'`.

That seed also shows three breaches of the third promise, with either rule for the sun. They are untraced: one `object_missing` each in `flatland/production` and `fleet/raycast/rain`, and one `thin_cover_decided` in `fleet/simulator/jam`.
0.5.0's own checker finds none in that flatland traffic.
