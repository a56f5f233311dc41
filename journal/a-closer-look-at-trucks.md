# A closer look at trucks

**The problem.** Nine in ten hidden trucks that are caught late are behind something that their hider sees over. [Earlier refits](two-judges-on-one-recording.md) of the built-in trees all lay on one curve of catches against accusations.

**The outcome.** `calibrate` fits trees for trucks alone, on a second account of the view that allows for the errors of heights and places. That helps calibrated makes only. Nothing here moved the built-in model,
and four fifths of trucks in 3 s is still not reached on every generator. On a new seed, the validation set paid for its gain in accusations.

## Method

We wrote every look at a truck in long runs, lies and a sample of other views to files, with the boxes round each line of sight. Each make had 600 s of traffic to fit on, and sixteen other towns of 50 s, in which 15% hid a truck.
A score is the share of trucks caught in 3 s, averaged over bars that accuse 0.3 to 1.5% of ten-minute drives of hiding a truck. It rests on a few to fifteen honest vehicles, so two points are noise. The seed was 4100000, and the scripts are not committed.
No case of the validation set was looked at, and nothing built in was fitted to it. Its totals did guide the choices, and its makes are calibrated on their own traffic like any other.

## Each idea alone, offline

Eight makes of raycast, eight of flatland and six of the validation set. Every row but the first gives the make's odds of seeing 30% of the say on a run.

| | raycast | flatland | validation |
| --- | --- | --- | --- |
| the built-in model | 48 | 88 | 57 |
| what others of the make see from like places: 24 trees added to the built-in ones, as `calibrate` did | 63 | 90 | 68 |
| 40 added | 63 | 90 | 68 |
| 40 trees that begin from nothing. The rows below build on this | 64 | 90 | 71 |
| what its own list shows through the gap, in seven features | 64 | 90 | 70 |
| **shares for three masts and three rows, averaged over the boxes' errors** | **71** | 90 | **73** |
| both | 71 | 90 | 73 |

The seven were the objects that it lists and lacks behind the truck's own occluders, the lowest and the worst hidden of those listed, the rays that they open, the count beyond the truck, and its surest other miss there.
They added nothing as features of a run either. We take it that a hider lists things behind a truck's occluder where the geometry already says that it can. A liar could drop them, too.

With 11, 11 and 10 makes:

| | raycast | flatland | validation |
| --- | --- | --- | --- |
| `calibrate` as it was | 58 | 89 | 62 |
| that, with the 30% | 56 | 89 | 62 |
| the new shares | 65 | 89 | 71 |
| **and the worst and middle rays, the area, and what stands alongside** | **66** | **89** | **74** |
| that, with no say on the run, or half of it | 67, 65 | 90, 88 | 71, 74 |
| with a quarter of the samples | 65 | 89 | 72 |
| with only 46 of the 73 features | 62 | 90 | 73 |
| with 80 trees | 64 | 90 | 73 |
| at most 2 nats above the ordinary odds (3 is kept, so that weather still counts) | 66 | 89 | 72 |
| the mean of the two odds, or the lesser | 63, 63 | 90, 90 | 71, 69 |
| any miss counts for a tenth of a blind one | 68 | 90 | 72 |
| each split is offered 15% of the features | 65 | 88 | 71 |
| the bar follows each make's worst runs in its own recording | 66 | 90 | 75 |
| the built-in model; and one set of the new trees for all makes, with their own left out | 48; 47 | 86; 84 | 50; 50 |

Small trees over a run's first, least, late and best odds, and the odds a second before the vanishing, scored 49 to 64 on raycast where the plain mix scored 71. There are too few long honest runs to fit them.

## In the real judge

The same models, with and without their trees for trucks. Nobody was blamed, so that one replay gives every bar.

| | makes | lies | score without | with | at the bar fitted with them: caught, and accused for trucks |
| --- | --- | --- | --- | --- | --- |
| raycast | 8 | 1,020 | 60 | 68 | 70%, 1.0% |
| validation | 6 | 930 | 73 | 78 | 75%, 0.3% |
| flatland | 4 | 323 | 89 | 88 | 84%, 1.0% |

## The bar

The fitted tail puts the bar well above any run that was seen: at 3.9 for five of the six validation makes. At 3, they caught 80% and accused 1.2%, raycast 72% and 1.0%, and flatland 87% and 0.8%.
So the check lowers the bar towards 3 while the held-out vehicles bear it. We first built the opposite, a bar that rose until a make was within its budget. No make needed it, and it is gone.

**A wrong guess:** that the sweep could still set a low bar. It sees the traffic that the trees were fitted to. On a new seed, one flatland make then accused five honest vehicles of hiding trucks in other towns. So 3 is a floor too.
On that seed the lowering never acted: all six makes were over their budget in the check, for all causes together, with the recording's brief liars among them.

## A real detector

In KITTI's fitting sequences, every long loss of a truck in plain view was between 20 and 30 m: 55 in fourteen hours. One limit for all views had to be 4.9 s, and caught none in time.
Now that limit binds only the rule for plain view, and only where the make's own odds are under 7 nats. On the other sequences that caught 66% of 160 at the fitted bar of 4.7, with nobody accused. A bar of 3 would give 84%, but the fitting sequences' honest runs reach 3.9.
Six ways to handicap the trees in those views, and a blind spell of 2 s as the label, all lay on the same curve. A truck that is hidden while it stays in that band looks like this detector's everyday error.

## On a new seed

Seed 9300000, with two makes in a cell, each calibrated in full on 800 s. Each had eight honest drives of 100 s, about 20 hours, and 24 runs of lies, with about a hundred trucks. Rows without the trees keep the bars that were fitted with them.
The floor was added after seeing the rows that lack it.

| | trucks in 3 s | accused in the honest drives | of those, for a truck | honest accused for a truck in the runs of lies |
| --- | --- | --- | --- | --- |
| validation, without the trees for trucks | 64% | 0 | 0 | 1 |
| validation | 72% | 2 (1.5%) | 2 | **6** |
| flatland, before the floor | 96% | 4 | 2 | 3 |
| flatland | 95% | 3 (2.5%) | 1 | 1 |
| raycast, without the trees or the floor | not run | 10 | 2 | not run |
| raycast, before the floor | 61% | 10 | 2 | 1 |
| raycast | 60% | 8 (7.4%), all for phantoms | 0 | 1 |
| KITTI's errors, at seed 8800000, with 49 trucks | 65% | 1 (0.8%) | 0 | 0 |

**So the gain at equal accusations is not confirmed.** Over both seeds the validation set gains ten points, and ten vehicles are accused of hiding trucks where three were, in about a thousand drives.
The bar should be fitted on streets that the trees have not seen, which neither the sweep nor the check has. Giving the make's odds no say on a run is about as good at equal accusations, and is safer at any given bar.
The built-in model accused 4 on raycast's same drives, with a slightly earlier judge. Why `calibrate` doubles its phantoms is not traced.

## What is left

- 8 to 11% of lies never give a run of full length on raycast and flatland. The causes are many: a view judged hopeless, two witnesses against two, a wall or fog that others seem to show, and a stray sighting that lands on the truck for one report and ends the run.
- Raycast's honest runs that set the bar are mostly behind a van in a fleet that gives no boxes, or have one of the sensor's three rays grazed by a neighbour.
- Trees are surer of the town that they were fitted on than of the next. A recording should cover many streets.
- With the built-in model, 2.2% of 3,100 drives on raycast and 2.5% of 2,500 on flatland reached a conviction, counting each cause apart. Trucks were a quarter and a seventh of those. Of the others that we read, most were real ghosts and dropouts of 2.7 s or more,
  or flatland's vehicles standing inside each other. No account of the view mends those.
