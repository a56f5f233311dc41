# Evidence across runs

## The problem

Every earlier judge weighed one run at a time, so one true report wiped a pair's record. The rates of the fifth promise were missed too.

## Method

We wrote every look of every run to files, for 816 recordings of the simulator, flatland and raycast, and scored designs offline. Those scripts are not committed, nor are the losers
below, which were settings or offline fits. Whole evaluations are at `--seed 8100000`, with 48 drives of 100 s and 48 runs of lies in a cell. A count of about 25 accused moves by 5 from noise.
The validation set's totals guided the choice of the bar, so they are not independent.

## The outcome

Figures are simulator / flatland / raycast / validation. Changes to sight and matching landed in between.

| judge | honest vehicles accused | hidden trucks in 3 s, % |
| --- | --- | --- |
| before (1ceaec1) | 14 / 26 / 28 / 25 | 98 / 71 / 56 / 58 |
| the sum and the Beta (0c2968c) | 16 / 28 / 29 / 31 | 98 / 71 / 57 / 59 |
| and no voice in one's own rates | 17 / 28 / 31 / 43 | 98 / 70 / 55 / 61 |
| and a truck's bar at 4.3, and more credit for agreement (d3ff427) | 15 / 22 / 26 / 23 | 98 / 67 / 52 / 58 |

**So steady lies are still on the same curve.** The gain is in lies told in pieces, and with exact sensors.

## 1. A sum and a Beta

Cells give the share caught in 3 s and in 10 s on the simulator. A vanishing and a second of agreement are in convictions.

| a vanishing, and a second | accused | a quarter | half | three quarters | on and off | slowly | once a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the account of returns | 14 | 0, 68 | 71, 75 | 9, 80 | 3, 64 | 0, 0 | 0, 0 |
| 0.23, 0.13 | 26 | 93, 100 | 93, 100 | 94, 100 | 49, 95 | 0, 16 | 0, 39 |
| 0.18, 0.09 | 26 | 71, 100 | 89, 100 | 94, 100 | 23, 95 | 3, 45 | 0, 25 |
| 0.17, 0.13 | 16 | 61, 100 | 89, 100 | 94, 100 | 31, 95 | 0, 32 | 0, 0 |
| **0.17, 0.16** | 15 | 45, 97 | 89, 100 | 91, 100 | 21, 92 | 0, 11 | 0, 0 |

The simulator's honest sensors lose some trucks in the open about once a second for ten seconds, which is that lie exactly. Offline, a plain sum with one drift caught 6 to 9% of
the first script in 3 s, where a Beta behind a more lenient screen caught two thirds.

We had hoped to fold the slow sum and the rule for a phantom's flashes into the Beta too, and did not get to it.

## 2. The witnesses' flicker

Offline, we fitted trees to runs of missed trucks, with cross-validation by make, at 0.7% of false flags in all. [Ghosts and phantoms](ghosts-and-phantoms.md) scores 0.3.0 itself on the same runs, for the other lies.

| features | trucks in 3 s, % |
| --- | --- |
| the judge as it was | 97 / 68 / 56 |
| its features, fitted again for trucks alone | 98 / 78 / 58 |
| and how often the witnesses lose the same object | 98 / 78 / 58 |
| and the make's rate of near convictions | 98 / 78 / 58 |
| all, with the counts of witnesses and the speeds | 99 / 80 / 60 |

The make's rate first seemed to gain 7 points. Honest drives were longer than runs of lies, so it had told the trees the time. The gain on flatland did not survive a real fit either:
`fit-built-in runs` with 96 trees and 2,000 makes caught 96 / 64 / 46 / 52%, and the old trees 97 / 63 / 49 / 53% with as many accused. For phantoms and moves, trees gained 3 points at most.

## 3. Limits that follow the make

A region now counts *slips*: pairs opened for each second of agreement about one object. It is known in a second or two, long before any rate of long runs. Its median is 0.10 to 0.16 for
production-grade makes, 0.3 to 0.6 for research-grade ones, and zero for exact sensors in a still street. Under 0.008 limits shorten. Lengthening them with its square over 0.3 (d3ff427) took
flatland's research-grade makes from 28 to 11% accused, and raycast's from 13 to 11%. A real detector with long ghosts slips no more than a good make, so it gained nothing.
We undid that part, since it made every catch slow where sensors only flicker (YJ7). A count of the slips that last half a second might keep the gain.

Leaving a vehicle's own group out of its rates cost the validation set 9 more accused. These bought them back, on 40 runs of lies:

| | accused | trucks in 3 s |
| --- | --- | --- |
| a truck's bar at 3.7 | 40 | 58% |
| at 4.4 | 25 | 56% |
| at 5.1 | 18 | 53% |
| at 3.7, with three times the say for the model's own rates | 22 | 55%, but only 95% on the simulator |

## What to try next

Many false flags for cars, and for cars that seem moved, come when neither the vehicle nor the object moves. The looks of such a run are one look repeated. A liar can stand still too,
so only a make's own count of such runs could safely slow them.
