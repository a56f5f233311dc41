# What a make's own trees may say, and when a make passes

## Denying what only one vehicle sees

**The problem.** At seed 9300000, calibrated raycast accused 7 vehicles of phantoms in 18 hours, and the built-in model 3. `evaluate explain` showed that the five of one make were listing real people or a real car near the flag.
A make's trees learn from objects that two others see, which are the easy ones. They then voted as surely against objects that only one vehicle could see.

**The choice.** A vote against a lone sighting takes the lesser of the make's own odds and the built-in ones. That costs a second walk of trees for such votes, which was not timed. Makes with no model are untouched.

| calibrated | before | after |
| --- | --- | --- |
| raycast accused, on the seed that was traced | 7 | 2 |
| accused on three generators at seed 5500000, in the drives and the runs of lies | 19 | 18 |
| there, phantoms in 3 s: simulator, flatland, raycast | 95, 86, 98% | 95, 84, **91%** |

**So it is a trade.** It spares the make whose trees are too sure, and on the new seed no make was clearly like that. There it only cost catches.

## Their say on a run

`kOwnTreesShare` gained only 1.5 points at equal accusations [before](trees-over-a-makes-own-runs.md), so we took it out, in "Give a make's own trees no say on the odds of a run".

| seed 5500000: trucks in 3 s, and honest vehicles accused of hiding a truck or bus | simulator | flatland | raycast | validation |
| --- | --- | --- | --- | --- |
| without the share | 99%, 6 | 74%, 1 | 79%, 0 | 66%, 2 |
| with it | 99%, 6 | 83%, 1 | 83%, 3 | not finished |

Without it, two tests of the closer look fail too: the hider of a truck that shows over a car is never caught. So it is back.
**The trees have still not been shown to gain 5 points on the validation set at equal accusations on a new seed.**

## When a make passes

A pass needed 80% confidence of under 2% accused, so up to one make in five that just broke the promise passed. It now needs 95%: 25 hours with nobody accused, or 40 with one.
That bounds one look. `prove` looks again as its sample grows, the bar for trucks is lowered on the same held-out traffic, and held flags are set aside, so the true chance is higher. A make between 1.5 and 2% can pass too.

On a running cluster of three nodes with 480 vehicles, `prove` refused the simulator's make before these changes, with 3 accused in 14.3 hours.
With both, and without the share, it admitted that make, in 25 minutes on a crowded machine. That is one run of each, so it doesn't show that the changes made the difference.

## The figures

```sh
build/evaluate --seed 5500000 --fit-seconds 800 --seconds 100 OPTIONS
```

| | accused | trucks | phantoms | moved cars | options |
| --- | --- | --- | --- | --- | --- |
| simulator | 1.9% (4) | 99% | 95% | 96% | `--only simulator/production/calibrated --makes 2 --drives 10 --lie-runs 30` |
| flatland | 2.1% (3) | 83% | 84% | 95% | likewise |
| raycast | 2.8% (4) | 83% | 91% | 92% | likewise |
| validation | 0.2% (1) | 66% | 96% | 92% | likewise, with `--makes 5 --drives 25 --lie-runs 60` |
| KITTI's errors, built-in model | 1.6% (2) | 81% | 10% | 85% | `--only real/tracked --kitti DIR --makes 1 --drives 6 --lie-runs 12` |
| KITTI's errors, calibrated | 0 | **1%** | 6% | 98% | the same |

All the models were fitted without the share, and the last three rows were judged without it, so the command gives somewhat other figures.

**KITTI's trucks are lost on this seed,** with or without these changes. The check did not keep the short limit, so it is 5.7 s. The 65% of [seed 8800000](a-closer-look-at-trucks.md) can't be relied on. The make does not pass.
