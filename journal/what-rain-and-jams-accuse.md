# What gets honest vehicles accused in rain, fog and jams

We had blamed spray for rain's 11 to 20%. Then we printed each accused vehicle's pairs beside the nearest true object, in 94 cases from `fleet/.*/(rain|fog|jam)` with `--seed 1000000 --seconds 100 --makes 200 --drives 8 --lie-runs 12`.
Spray was one or two of them. The causes hardly overlap, so each cure's gain is counted by its cause, from runs that had several cures.

| cause | cure | gain |
| --- | --- | --- |
| A camera puts a real person 12 to 17% out in range, or a radar 4 degrees out in bearing. Only 11% and 1.3 m were allowed, so she was a phantom | 18% and 0.08 rad for people and riders, whether or not she jumped. The report must still lack the real one | about 7 |
| Until five groups of a make were heard, its lengths were taken to be a lidar's. Cameras were flagged for cars 1.5 times too long, mostly in a run's first 15 s | A named make that is not calibrated starts at twice the variance. Its own vehicle's errors still have no say | about 11 |
| Ghosts of about a second added up in the slow sum. A person's limit had been freed from her make's rate of those, and the slow sum with it | Her share falls with the root of that rate | 2 |

Together they took the 94 to 70, and liars caught in time from 773 to 772 of 1,019. The price of the second is that such a make's first vehicles may resize by 1.8 times, where it was 1.5.
For the third, dividing by the whole rate was measured. By arithmetic it would let a radar hop between phantoms every 2 s for most of a minute, so the root was kept.

**No gain:** keeping a rare make's groups in the census for up to two minutes, and not 10 s. Most of raycast's accused hiders were of a make that their region did not know, but they went only from 16 to 16 in rain.

## What is left

- **Trucks that rain or fog takes from view for over 2.3 s:** 18 of raycast's 30 there. In rain they are mostly 35 to 50 m off, while the vehicle lists other things at 55 to 75 m. In fog they are at 9 to 15 m. A hider sends the same reports, so a longer limit would only make liars late.
- **Trucks in a partial view in a jam,** about ten.
- **A real car that witnesses call a truck** for a moment, whose long, weak run is then judged as a truck's: three.
- **Senders at 1 Hz,** for which three missed reports are 3 s.
- **Ghosts and plumes that last 2.8 s.** A plume may be a pedestrian at 13 m/s. We did not excuse that, since a liar chooses its phantom's speed.

Four drives before these changes accused 9% and 38% in a low sun, 4% and 18% with lossy thinned senders, and 3% and 13% in fine weather. Those were neither traced nor measured again.
