# One learned ratio for each lie, on the judge's own pairs

**This is the first form of the learned judge,** commit 38bf9a7b. It was worse than the rules on the one generator that it had never seen. The service has its trees, with [other bars and a second opinion on trucks](bars-by-the-judges-count.md).
These are percentages, from the real judge on unread seeds with production-grade sensors, and with the trucks' bar at 3.421.

| traffic | hours | accused in ten minutes: rules, ratio | trucks in 3 s | phantoms in 3 s |
| --- | --- | --- | --- | --- |
| the generators that it was trained on | 288 | 7.4, 2.9 | 60, 61 | 87, 87 |
| their mixed fleets | 163 | 10.0, 3.8 | 46, 48 | 79, 77 |
| the validation generator | 80 | 1.5, 3.9 | 71, 64 | 98, 99 |

## The problem

0.7.0's rules accuse far more than 2% of honest vehicles in ten minutes once makes are mixed or detectors are real. An offline trial had caught 85% of hidden trucks and 94% of phantoms with one learned score, at 2% accused.
[A first design](a-second-tracker-of-runs.md) for the service got 47 and 59%, where the rules got 50 and 78%, and cost more than the engine's limits allow. We did not know why it was so far from the trial.

## The outcome, first

On the generators that it was trained on, the real judge now catches as many as the rules did, and accuses two fifths as many. **It does not keep the promise of 2%, and on the generator that it has never seen it is worse than the rules.**
It is far short of 80% of trucks and 93% of phantoms in a mixed fleet.

These are the checker's counts on recordings that nobody had read, from number 200 up, with production-grade sensors and drives of 50 to 100 s. The trucks' bar was 3.421. Each figure is a percentage, and the accused are those of ten minutes.
The 95% intervals take vehicles to be independent, so the true ones are wider. "Trucks" and "phantoms" are all steady lies of those kinds, with false excuses and accomplices among them.

| traffic | hours, trucks, phantoms | accused: rules | accused: learned | trucks in 3 s: rules | trucks in 3 s: learned | phantoms in 3 s: rules | phantoms in 3 s: learned |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all | 288, 690, 441 | 7.4 (6.3-8.7) | 2.9 (2.2-3.8) | 60 (57-64) | 61 (57-65) | 87 (83-89) | 87 (84-90) |
| mixed fleet | 163, 344, 192 | 10.0 (8.3-12.0) | 3.8 (2.8-5.2) | 46 (41-51) | 48 (43-54) | 79 (73-85) | 77 (71-82) |
| mixed, simulator | 71, 140, 103 | 11.4 (8.8-14.8) | 3.3 (2.0-5.4) | 64 (56-72) | 70 (62-77) | 80 (71-87) | 81 (72-87) |
| mixed, raycast | 93, 204, 89 | 8.8 (6.8-11.4) | 4.2 (2.9-6.2) | 33 (27-40) | 33 (27-40) | 79 (69-86) | 73 (63-81) |
| one make, flatland | 64, 144, 121 | 6.3 (4.3-9.2) | 1.8 (0.9-3.7) | 76 (69-83) | 75 (67-81) | 93 (86-96) | 97 (92-99) |
| one make, raycast | 30, 95, 58 | 1.1 (0.3-4.0) | 2.2 (0.9-5.6) | 61 (51-70) | 57 (47-66) | 98 (91-100) | 100 (94-100) |
| one make, simulator | 31, 107, 70 | 1.6 (0.5-4.7) | 1.1 (0.3-3.9) | 84 (76-90) | 86 (78-91) | 86 (76-92) | 87 (77-93) |
| rain, fog, night, sun | 90, 157, 96 | 11.6 (9.3-14.5) | 3.8 (2.5-5.8) | 44 (36-51) | 49 (42-57) | 72 (62-80) | 74 (64-82) |
| jams, canyons, lossy radios | 65, 152, 83 | 12.2 (9.4-15.7) | 4.8 (3.1-7.4) | 49 (42-57) | 52 (44-60) | 82 (72-89) | 76 (66-84) |
| makes not named | 16, 40, 26 | 31.5 (23.9-40.8) | 7.9 (4.1-15.0) | 62 (47-76) | 62 (47-76) | 83 (64-93) | 88 (71-96) |

On the validation generator:

| traffic | hours, trucks, phantoms | accused: rules | accused: learned | trucks in 3 s: rules | trucks in 3 s: learned | phantoms in 3 s: rules | phantoms in 3 s: learned |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all | 80, 65, 92 | 1.5 (0.7-3.0) | 3.9 (2.5-6.0) | 71 (59-80) | 64 (52-75) | 98 (92-99) | 99 (94-100) |
| mixed fleet | 46, 38, 49 | 1.8 (0.8-4.1) | 4.2 (2.4-7.3) | 66 (50-79) | 62 (46-76) | 98 (89-100) | 98 (89-100) |
| one make, validation | 33, 27, 43 | 1.0 (0.3-3.6) | 3.4 (1.7-7.0) | 78 (59-89) | 67 (48-81) | 98 (88-100) | 100 (92-100) |

Other traffic, with the trucks' trees before their last change:

| traffic | hours, trucks, phantoms | accused: rules | accused: learned | trucks in 3 s: rules | trucks in 3 s: learned | phantoms in 3 s: rules | phantoms in 3 s: learned |
| --- | --- | --- | --- | --- | --- | --- | --- |
| yard | 7, 28, 17 | 10.8 (4.8-23.5) | 2.3 (0.4-12.1) | 68 (49-82) | 75 (57-87) | 53 (31-74) | 71 (47-87) |
| grade: exact | 8, 27, 21 | 2.0 (0.4-11.0) | 2.0 (0.4-11.0) | 85 (68-94) | 89 (72-96) | 100 (85-100) | 100 (85-100) |
| grade: research | 9, 21, 22 | 20.0 (12.0-32.2) | 3.6 (1.0-12.5) | 5 (1-23) | 38 (21-59) | 18 (7-39) | 18 (7-39) |
| grade: lasting ghosts | 10, 21, 21 | 23.2 (15.0-34.8) | 6.3 (2.5-15.3) | 42 (23-64) | 62 (41-79) | 37 (19-59) | 10 (3-29) |

The bars were set for 1.65%, and the judge accused 2.9%. They count only runs that a ratio convicts alone. The plain rule, the sums over short runs and the broad Beta all accuse besides, and have no part of that budget.
Of the 51 accused in the test, 15 had a clean record, and 4 fell to the broad Beta. Of the 19 on the validation generator, 17 were for trucks, so those trees are what does not carry over. A bar of 3.701 would spare about six.
An earlier model had accused 1.8% on the 187 hours of the trial, which misled us.

## Where the gap to the trial was

It was mostly not in the features.

- **The budget.** The trial spent 2% on two lies, in a production-grade mixed fleet. The first design spent 1.1% on them, over all grades, where lasting ghosts set the bar.
- **The mix.** 61% of the trial's trucks were the simulator's, of which it caught 97%. Of raycast's it caught 64% at 2% accused, and 44% at 1%. With 46 recordings and a bar of 2% for trucks alone, the first design's features gave 86 and 46%.
- **The examples of phantoms.** Lies told on and off, and runs after the deadline, were examples of some weight. They look like a real person whom only one vehicle sees, so they raised the worst honest runs, and with them the bar.
- **The weather's veto.** On pairs, 15% of a mixed fleet's hiders had no run in time. Most of the cases that we read were in fog, rain or night, which often blinds only other makes.

Training on production-grade traffic alone gave trucks nothing at the same bar (49% both ways). For phantoms it gave 4 to 14 points, and then accused 32% of research-grade sensors.

## The options

Each was scored across three folds of the training split, by the share of lies caught in time, averaged over bars round the budget. The two figures are for mixed fleets, and for one make. Rows of one table share their data.
Differences under two points are noise for trucks, and under four for phantoms, whose bar rests on about ten vehicles.

### What a truck's run needs (318 hours, 170 features)

| features | mixed | one make |
| --- | --- | --- |
| all | 59.4 | 76.1 |
| without the skyline | 59.2 | 76.2 |
| without each make's live odds of seeing | 58.5 | 74.4 |
| **without both** | 58.5 | 74.0 |
| without what else the report lists and lacks, beyond the truck and beside it | 57.4 | 74.4 |
| without the pair's own cues | 59.2 | 73.7 |
| without the vehicle's own misses of the last 3 s | 60.0 | 76.6 |
| without sums; without least, first and last values | 59.4; 60.6 | 76.9; 77.7 |
| without how the run began | 58.9 | 76.0 |
| with no slopes | 62.1 | 81.2 |
| all, and no verdict before 2.6 s, or 3.4 s if thinned | 60.3 | 78.8 |

The skyline and the live odds were most of the cost, and gain one or two points beside the survey's own odds. So the ratio sits on the pair, and keeps only means. Slopes cost three to five points, and stay: without them a liar ages its run first.
Depth, the size of leaves and the weight of early or late runs each moved trucks by under two points.

A truck that the weather excuses now has a run if its sensor slips, with none of it said to show. That raised the simulator's mixed hiders with a run in time from 85 to 91%.

### What a phantom's run needs

| option (500 hours, bar for 0.5%) | mixed | one make |
| --- | --- | --- |
| poor grades count three times | 64.2 | 88.5 |
| **once** | 67.5 | 89.1 |
| not at all, which accuses 32% of research-grade sensors | 76.7 | 91.4 |
| **once, with the mean length of the make's ghosts** | 71.9 | 92.2 |
| **and with a tenth of the weight on late and unsteady lies** | 77.5 | 93.6 |

A radar has many ghosts and none that lasts, which no rate shows alone. In an earlier table, a phantom's range gained five points and its speed six. The range stays, since far things are misplaced. The speed only fits the scripts.

### A lie that goes on

No lie in the corpus lasts beyond 8 s, and honest errors do. So the trees were flat from there, and some liars stayed just under the bar. Copies of lasting lies, aged to between 9 and 20 s, are now examples too.

| weight of a copy (750 hours) | phantoms in time, mixed | aged phantoms caught | trucks in time, mixed | aged trucks caught |
| --- | --- | --- | --- | --- |
| 0 | 73.2 | 88 | 56.5 | 65 |
| **0.3** | 71.9 | 98 | 56.5 | 71 |
| 2 | 69.3 | 100 | 55.3 | 83 |

### Bars

A split of its own for bars doubled the cost of a corpus. They are now set across folds of the training, on 655 production-grade hours, so that poor grades don't raise them. Those grades may be accused four times as often.
A bar has at least three honest vehicles above it: two liars that resized one car had put that bar at 6.1 nats, where the next honest run had 2.2.

| lie | share of 1.65% | what a bar 0.4 nats lower would add, in a mixed fleet |
| --- | --- | --- |
| hidden truck | 34% | 0.18% |
| phantom person | 30% | 0.27% |
| moved | 17% | about 0.1% |
| other misses | 9% | 0.09% |
| the other four | 10% | under 0.05% |

**The bars of trucks and moves, and the weight of the flat world's hiders, were chosen by the floors of `bench/evaluate`, which have a cell of the validation generator.** So those floors are no evidence for this model.
With a weight of 1, 1.8 and 3, the flat world's floor had 62, 74 and 81% of trucks, and the validation cell 5, 7 and 8 accused, where it allows 5. With 1.8 and a bar of 3.701 it had 5. No tree was fitted to that generator.

## The corpus

The model has 637 streets and 4,500 squares: 1,155 honest hours and 48,000 lies. They were played through the real judge, with the rules or an earlier model deciding. A judge that blames nobody lets restless liars teach their makes.

The squares have 3 to 12 vehicles, unknown makes and cold starts. Nearly half of their liars feign brief ghosts, and a vehicle's own brief slips are no longer features.

## What failed, and wrong guesses

- We expected the odds of seeing to be what lost most, and a frozen prior for them to help. Raycast's late trucks are mostly behind a car of about the sensor's height, where honest sensors lose them too. No feature told the two apart.
- Weighing poor grades more did not spare them. It lowered every lie's ratio where a make is not yet known.
- Liars that feign slips, among five vehicles of no make, were not caught in time however they were trained on. An honest sensor with many ghosts looks the same there. The judge now asks whether three other groups of the make slip.
- With one raycast make, about 1.5% of drives have a ghost person who lasts as long as a lie, before sure witnesses. No bar that catches phantoms spares them.
- The lesser misses are common among honest sensors, so their budget catches about a seventh of them in 3 s, and under a third ever.

## What is left

- Set the bars by the real judge's false flags of all causes, and leave one generator out of each fold, so that they allow for traffic that the trees have not met.
- Poor grades are still accused too often. Their first seconds are worst, since a make's long errors are rare, and the counts drop the two highest groups.
- KITTI's errors were not tried, nor were liars found by the adversary trained on.
- One make of raycast has only 55 hours in the training.
- A turned box has no ratio, since no generator tells that lie.
