# `calibrate` checks itself

**The problem.** `calibrate` printed times to catch that came from its limits alone. Nothing counted what its model accused, its nominal budgets added up to 3.2%, and a detector too poor for the promise passed.
Its floor for very dim makes kept them safe, and cost nearly every hidden truck on KITTI's real errors. Dropping the floor for all had doubled the accused on a poorer detector.

## What is held out

| option | why not, or why |
| --- | --- |
| the recording's last third | not built: the length is unknown until it is read, and only a third of the hours would count. Even no accusation in 11 hours leaves 2% open |
| a third of the vehicles | not built, for the same want of hours |
| **two halves of the groups, each judged by the other's model** | chosen. The halves pass for two makes, so the fit and the judge need no change, and one replay counts every hour |

The price is that a region learns its live rates from half as many groups, and that the streets are the same on both sides.

## Planted lies

There is no ground truth, so the replay's own verified objects stand in, with a geometry of sight that shares nothing with the judge's. A vehicle takes a new name after each lie, so one recording gives hundreds.

**A wrong guess:** that the lies should also be tried on the halves' models. On the simulator that gave 63% of phantoms, where the built-in model caught 52 of 53 such lies. One half's limit had probably grown past 3 s by chance.
No fit has seen the planted lies, so they now try the model that is written: 97%.
Moved cars on raycast gave 78%, until a car was moved only to a free place, and only the time in which its sender listed it was counted: 87%.

One make each, seed 9100000, 400 s of honest traffic:

| | accused | hours | trucks | phantoms | moved cars | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| simulator | 1.2% | 13.9 | 93% | 97% | 99% | needs 42 more hours |
| raycast | 0 | 6.7 | 70% | 93% | 87% | fails: trucks |
| KITTI with a tracker | 1.2% | 13.9 | 94% | 2% | 94% | fails: phantoms |
| KITTI with none | 0 | 13.9 | 2% | 0% | 5% | fails |

The last two rows planted their lies under the halves' models.

## Sparing trucks

The first design dropped only the floor for very dim makes. Fitted on twelve of KITTI's sequences, with 2% liars, that changed nothing: the make had no floor, and the fitted tail itself gave 6.6 s for a truck.
So now any make whose limit is too slow for trucks is tried with the built-in one. On that make the trial flagged 28 of 125 held-out vehicles for hiding trucks, and was rightly refused.
Its trucks stay at 0 of 44 in 3 s, with 1.2% accused on the other nine sequences. Fitted on those nine, the limit is the built-in one anyway, as in the table.
**So no run here has shown a gain from sparing,** and the aim of 85% of trucks on KITTI's errors is not met on that split. [A closer look at trucks](a-closer-look-at-trucks.md) later made it work there.

## Real liars in the recording

They look like false accusations. Vehicles whose flags were held are set aside and named, up to 3% of the make. A liar too brief to be held still counts, which errs on the safe side.
A make whose honest errors last ten seconds in under 3% of its vehicles would pass wrongly, so the names are printed.

**Left.** A make that is over the budget is only told so: its limits are not lengthened until it fits. There is no alarm yet for a live rate of flags, and no one command from first report to admission.
