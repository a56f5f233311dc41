# Heights and onsets

## The problem

Over half of the honest vehicles that were accused were accused of hiding. On the validation set, 31 of 36 such flags for a truck came from the trees over runs, and none from the rule for plain view.
The trees had fitted our generators' habits, and predated many changes to shadows and matching.

## Method

We wrote every look of every long run of misses to files, with 128 numbers each, for 1,550 recordings of the simulator, flatland and raycast. Designs were scored offline, with two-fold
cross-validation by make. Those scripts are not committed, nor are the losers below, which were offline fits. The validation set's runs were scored by the same scripts, for totals only, and nothing was
fitted to them. We read those totals about a hundred times and set the bar by them, so only its figures on the confirming seeds are independent.

## The outcome

Figures are simulator / flatland / raycast / validation, on the confirming seeds (`--seed 6200000`, 80 drives and 70 runs of lies in a cell).

| judge | accused of hiding | hidden trucks in 3 s, % |
| --- | --- | --- |
| 0.4.0 | 13 / 16 / 20 / 54 | 93 / 67 / 54 / 54 |
| before (d552675) | 15 / 17 / 24 / 49 | 97 / 62 / 51 / 54 |
| after (60f7aa6) | 15 / 11 / 13 / 15 | 97 / 61 / 50 / 55 |

The cells hold 1,670, 1,120, 1,130 and 1,490 ten-minute drives. The last row also has the van of [BO2](bugs/BO2-lists-without-heights-are-flagged.md), which came after the fit. On other seeds that costs flatland 9 points:

| a car of unknown height may be, m | 1.5 | 1.65 | 1.75 | 1.9 |
| --- | --- | --- | --- | --- |
| flatland's hidden trucks in 3 s, % | 71 | 70 | 66 | 62 |
| false flags for hiding in `town.toml` with no heights, on twelve seeds of 40 s | 4 | 1 | 0 | 0 |

Taking it for a van only where the make loses trucks behind cars kept the catches, and brought back BO2's false flags.

**The gain is in false flags. Hidden trucks are caught about as often as before, so G10 stays open.**

## What was tried for trucks

| judge | trucks in 3 s at 0.6% of false flags: flatland, raycast | on validation, at 1% |
| --- | --- | --- |
| the old trees | 71, 51 | 45 |
| and the sureness of 0.3.0's rules, added to their odds | 74, 52 | 48 |
| or both must agree | 74, 50 | 48 |
| the old features, fitted again for trucks alone | 69, 49 | 51 |
| 21 chosen features, with the heights, the first and late views and the time since the vanishing | 80, 52 | 57 |
| and 0.3.0's sureness as features | 80, 53 | 56 |
| the 21, with honest runs from 1.45 s on as examples | 80, 54 | 57 |
| all of about 120 features | 82, 57 | 57 |

- **0.3.0's rules** were scored through a copy of their arithmetic on today's views, with no ladders of blindness. Alone, that copy accused 6 and 23%, far more than 0.3.0 does, so it is a poor copy. Its
  sureness helped the old trees, and added nothing to the new. Its count of the witnesses' flicker did help with lies in pieces ([BH1](bugs/BH1-honest-flicker-adds-up.md)).
- **Leaving a generator out** needs a bar 2 to 3 nats higher for the same false flags, whatever the features. Trees of depth 1 or 2 carried over no better than deep ones. So a new kind of sensor still needs a trial.
- **Occluders placed by the vehicle's own sightings** gained nothing: 82 and 56%, against 81 and 57% without.
- **What it lists beyond the truck**, and how long it had listed it, gained 1 to 3 points. A liar can write both, so we left them out.
- **Waiting until 2.7 s** in doubtful views, with up to 0.8 s of poor views counted, gained 2 to 4 points at the same false flags. A run far above its bar still convicts at 2.3 s.

For cars and people, the new trees catch as many as the old with about half the false flags.

## The rule for plain view

Most of its false flags for cars and people were long runs in standing traffic, already slowed by other misses or by distance. The trees gave two thirds of those a strength under 0.3, and 6% of such lies.
So those runs are now slowed further. We first did the same for every run but a truck's vanishing. A lone car that vanished in the open then took 8.4 s, and a standing truck that was never listed over 5 s.
A liar can choose both, so both are as before.

## Wrong guesses

The refit alone halved the catch of objects that were never listed, while no honest run of that kind came near the bar. Their odds now get 1.2 nats more, which restored it.
Hopping between cars is caught in 10 s for 53% of liars, where it was for 68%, though the slow sum now counts weaker runs.
