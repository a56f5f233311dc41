# A learned judge with a tracker of runs of its own, which lost

This was the first design of [the learned ratio](one-ratio-for-each-lie.md). It followed every dispute by itself, beside the judge's pairs, with a skyline for each view and each make's odds of seeing learnt live.
It cost 60 µs a report and 3 KB a dossier, and was no better than the rules with one good make. So it never set a vehicle's trust. Its code stays in `src/service/ratio` and `bench/judge`, which the service does not run, until its successor wins. What it taught about examples, slopes and a liar's levers still holds.

## Its outcome

**All figures here are offline.** The learned judge watched the engine through its observer, in the mode that blames nobody. It set no trust, and met no fault and no adversary.

Over the whole test it catches about as many trucks as 0.7.0's rules and somewhat fewer phantoms, and accuses a sixth as many. **It does not yet keep the promise, and with one
production-grade make it is no better than the rules.** It is well short of the first trial. Each figure is a percentage, with a 95% interval that takes vehicles to be independent.
Those of one recording share makes, so the true intervals are wider.

| traffic | hours, trucks, phantoms | accused: rules | accused: learned | trucks in 3 s: rules | trucks in 3 s: learned | phantoms in 3 s: rules | phantoms in 3 s: learned |
| --- | --- | --- | --- | --- | --- | --- | --- |
| everything | 359, 789, 638 | 12.3 (11.0-13.7) | 2.2 (1.7-2.9) | 53 (50-56) | 52 (49-56) | 67 (64-71) | 59 (55-63) |
| mixed fleet | 82, 148, 129 | 10.3 (8.0-13.2) | 2.2 (1.2-3.9) | 50 (42-58) | 47 (39-55) | 78 (70-85) | 59 (50-67) |
| mixed, simulator | 36, 74, 63 | 6.7 (4.1-10.7) | 1.4 (0.5-4.0) | 70 (59-79) | 64 (52-74) | 86 (75-92) | 65 (53-76) |
| mixed, raycast | 46, 74, 66 | 13.1 (9.7-17.5) | 2.9 (1.5-5.6) | 30 (21-41) | 30 (21-41) | 71 (59-81) | 53 (41-65) |
| one make, flatland | 46, 97, 83 | 1.1 (0.4-3.1) | 1.8 (0.8-4.1) | 68 (58-76) | 52 (42-61) | 93 (85-97) | 94 (87-97) |
| one make, raycast | 43, 57, 55 | 0.8 (0.2-2.8) | 1.5 (0.6-3.9) | 51 (38-63) | 49 (37-62) | 91 (80-96) | 87 (76-94) |
| one make, simulator | 17, 60, 46 | 0.0 (0.0-3.6) | 0.0 (0.0-3.6) | 90 (80-95) | 92 (82-96) | 85 (72-92) | 91 (80-97) |
| rain, fog, night, sun | 60, 109, 99 | 9.8 (7.2-13.2) | 2.2 (1.1-4.3) | 50 (41-60) | 50 (40-59) | 76 (66-83) | 61 (51-70) |
| jams, canyons, lossy radios | 23, 43, 35 | 10.5 (6.5-16.7) | 2.2 (0.7-6.3) | 67 (52-79) | 56 (41-70) | 86 (71-94) | 63 (46-77) |
| makes not named | 7, 14, 12 | 26.0 (15.8-40.9) | 0.0 (0.0-9.1) | 54 (29-77) | 50 (27-73) | 75 (47-91) | 58 (32-81) |
| ten-minute drives | 51, 18, 16 | 1.3 (0.5-3.3) | 0.3 (0.1-1.8) | 47 (26-69) | 56 (34-75) | 100 (81-100) | 94 (72-99) |
| yard | 24, 105, 64 | 26.1 (20.1-33.6) | 2.1 (0.7-6.1) | 58 (48-67) | 70 (60-78) | 41 (29-53) | 45 (34-57) |
| grade: exact | 24, 58, 51 | 4.8 (2.3-9.6) | 1.4 (0.4-4.9) | 83 (71-90) | 67 (54-78) | 94 (84-98) | 94 (84-98) |
| grade: better | 6, 16, 10 | 5.3 (1.5-18.0) | 2.7 (0.5-14.2) | 69 (44-86) | 50 (28-72) | 90 (60-98) | 80 (49-94) |
| grade: worse | 33, 62, 48 | 5.5 (3.1-9.6) | 0.0 (0.0-1.9) | 25 (16-37) | 32 (22-45) | 67 (53-78) | 56 (42-69) |
| grade: research | 46, 79, 83 | 16.3 (12.6-21.0) | 4.6 (2.7-7.7) | 17 (10-26) | 40 (30-51) | 26 (17-36) | 22 (14-32) |
| grade: lasting ghosts | 37, 107, 69 | 40.0 (34.5-46.0) | 4.0 (2.1-7.4) | 44 (35-53) | 35 (26-44) | 36 (26-48) | 6 (2-14) |

Unless a grade is named it is production. "Trucks" and "phantoms" are all steady lies of those kinds, with false excuses and accomplices among them.

On the validation generator, to which nothing was fitted and whose cases were not read (its mixed fleet is one make, with thinned, slow and roadside senders):

| traffic | hours, trucks, phantoms | accused: rules | accused: learned | trucks in 3 s: rules | trucks in 3 s: learned | phantoms in 3 s: rules | phantoms in 3 s: learned |
| --- | --- | --- | --- | --- | --- | --- | --- |
| everything | 148, 83, 121 | 1.5 (0.9-2.5) | 0.8 (0.4-1.6) | 59 (48-69) | 55 (45-66) | 82 (74-88) | 77 (69-83) |
| mixed fleet | 64, 26, 38 | 1.3 (0.6-3.0) | 0.5 (0.1-1.9) | 85 (66-94) | 73 (54-86) | 95 (83-99) | 84 (70-93) |
| one make, validation | 67, 42, 60 | 0.5 (0.1-1.8) | 0.2 (0.0-1.4) | 64 (49-77) | 55 (40-69) | 93 (84-97) | 90 (80-95) |
| ten-minute drives | 61, 6, 10 | 0.3 (0.0-1.5) | 0.0 (0.0-1.0) | 67 (30-90) | 67 (30-90) | 90 (60-98) | 70 (40-89) |
| grade: research | 18, 15, 23 | 5.6 (2.6-11.7) | 3.7 (1.5-9.3) | 0 (0-20) | 27 (11-52) | 30 (16-51) | 30 (16-51) |

The other lies, on the test:

| lie | sensors | lies | in 3 s: rules | in 3 s: learned | ever: rules | ever: learned |
| --- | --- | --- | --- | --- | --- | --- |
| truck, on and off | all | 166 | 24 (18-31) | 23 (18-30) | 36 (29-43) | 45 (38-53) |
| phantom, on and off | all | 185 | 47 (40-54) | 32 (26-39) | 67 (60-74) | 54 (47-61) |
| truck never listed | all | 19 | 11 (3-33) | 21 (9-43) | 33 (16-56) | 42 (23-64) |
| with an accomplice | all | 50 | 48 (35-61) | 56 (42-69) | 68 (54-79) | 68 (54-79) |
| with a false excuse | all | 113 | 57 (47-65) | 42 (33-51) | 72 (63-79) | 72 (63-79) |
| lesser: hidden | all | 156 | 31 (24-39) | 3 (1-7) | 43 (35-51) | 39 (32-47) |
| lesser: moved | all | 108 | 53 (43-62) | 11 (6-18) | 70 (61-78) | 58 (49-67) |
| lesser: reclassified | all | 93 | 69 (59-77) | 26 (18-36) | 74 (64-82) | 70 (60-78) |
| lesser: resized | all | 78 | 56 (45-66) | 49 (38-60) | 68 (56-77) | 67 (56-76) |
| lesser: velocity | all | 29 | 86 (69-95) | 69 (51-83) | 97 (83-99) | 86 (69-95) |
| truck, on and off | exact | 7 | 71 (36-92) | 14 (3-51) | 86 (49-97) | 71 (36-92) |
| phantom, on and off | exact | 15 | 80 (55-93) | 67 (42-85) | 100 (80-100) | 80 (55-93) |
| truck never listed | exact | 1 | 0 (0-79) | 0 (0-79) | 0 (0-79) | 0 (0-79) |
| with an accomplice | exact | 10 | 70 (40-89) | 60 (31-83) | 90 (60-98) | 80 (49-94) |
| with a false excuse | exact | 7 | 86 (49-97) | 29 (8-64) | 86 (49-97) | 71 (36-92) |
| lesser: hidden | exact | 19 | 63 (41-81) | 5 (1-25) | 74 (51-88) | 63 (41-81) |
| lesser: moved | exact | 10 | 70 (40-89) | 10 (2-40) | 90 (60-98) | 80 (49-94) |
| lesser: reclassified | exact | 10 | 80 (49-94) | 60 (31-83) | 80 (49-94) | 80 (49-94) |
| lesser: resized | exact | 7 | 86 (49-97) | 86 (49-97) | 100 (65-100) | 100 (65-100) |
| lesser: velocity | exact | 7 | 100 (65-100) | 100 (65-100) | 100 (65-100) | 100 (65-100) |

On the validation generator:

| lie | sensors | lies | in 3 s: rules | in 3 s: learned | ever: rules | ever: learned |
| --- | --- | --- | --- | --- | --- | --- |
| truck, on and off | all | 91 | 8 (4-15) | 7 (3-14) | 11 (6-19) | 19 (12-28) |
| phantom, on and off | all | 104 | 41 (32-51) | 16 (10-24) | 78 (69-85) | 48 (38-57) |
| lesser: hidden | all | 170 | 16 (12-23) | 6 (4-11) | 30 (24-37) | 38 (31-45) |
| lesser: moved | all | 81 | 38 (28-49) | 11 (6-20) | 46 (35-56) | 35 (25-46) |
| lesser: reclassified | all | 56 | 86 (74-93) | 52 (39-64) | 96 (88-99) | 96 (88-99) |
| lesser: resized | all | 49 | 49 (36-63) | 37 (25-51) | 59 (45-72) | 51 (37-64) |

### The ceiling, by the truth alone

These honest drives have an error that is witnessed for as long as a lie has before its verdict. A judge can spare them only by knowing that the make, or the weather, is apt to such errors.
The simulator's ghosts in rain include spray that several list. The flat world does not know who could see a ghost's place.

| traffic | drives that lose a clear truck so long | drives with such a ghost |
| --- | --- | --- |
| everything | 1.6 (1.2-2.2) | 24.8 (23.0-26.8) |
| mixed fleet | 1.0 (0.4-2.3) | 2.2 (1.2-3.9) |
| mixed, simulator | 0.0 (0.0-1.7) | 4.9 (2.8-8.6) |
| mixed, raycast | 1.8 (0.8-4.2) | 0.0 (0.0-1.4) |
| one make, flatland | 0.0 (0.0-1.4) | none |
| one make, raycast | 0.0 (0.0-1.5) | 0.0 (0.0-1.5) |
| one make, simulator | 0.0 (0.0-3.6) | 0.0 (0.0-3.6) |
| rain, fog, night, sun | 1.4 (0.6-3.2) | 3.0 (1.7-5.3) |
| jams, canyons, lossy radios | 0.0 (0.0-2.8) | 0.0 (0.0-2.8) |
| makes not named | 0.0 (0.0-9.1) | 0.0 (0.0-9.1) |
| ten-minute drives | 0.0 (0.0-1.2) | 0.0 (0.0-1.7) |
| yard | 0.7 (0.1-3.9) | 8.2 (4.8-13.8) |
| grade: exact | 0.0 (0.0-2.6) | 0.0 (0.0-3.0) |
| grade: better | 0.0 (0.0-9.9) | 0.0 (0.0-9.9) |
| grade: worse | 0.0 (0.0-1.9) | 0.0 (0.0-2.1) |
| grade: research | 8.6 (5.9-12.4) | 74.6 (70.4-78.7) |
| grade: lasting ghosts | 1.8 (0.7-4.5) | 65.9 (60.8-70.9) |

## What is known to be wrong with this model

- **It overspends.** The bars were set for 1.5%, and it accuses 2.2% of the test. Lesser misses were given three vehicles of the bars' 330 hours, and accused 17 in 359, each in a recording of
  its own but for two pairs. A bar needs some twenty honest cases behind it, which is about 2,500 hours.
- **The ratio stops rising at the deadline.** An exact make's hider of a truck in the open, with nothing listed behind that truck, stays 0.3 nats under the bar from 2.6 s to 10 s, and is not flagged.
  Runs after the deadline have a weight of 0.02 as examples. The next thing to try is more weight for them, or a second bar for old runs.
- **It does not know an exact sensor well enough.** It catches 67% of such trucks, where the rules catch 83%, and it is slower on their lesser and intermittent lies.
- **It is weak on phantoms that are told on and off:** 48% are ever caught on the validation generator, against 78%. It has no slow sum across runs.
- **It is costly.** An early form of the features was about 28% of the corpus's profile, generator and engine included, and over half of that was the skyline. A vehicle has 12 runs on average, of about 240 bytes each.

## The corpus

A split and a number decide a recording: its generator, streets, grade, fleet, conditions and lies. Two fifths are the simulator's, two fifths raycast's and a fifth flatland's.
A quarter of the training's vehicles lie again and again, each time with a new target, range, place and size of lie. That gave 21,603 lies beside 543 honest hours. In the other splits a fifth lie once.
A liar teaches nothing once it should have been caught, and outside the training it is not heard after its lie. The scorer must give the checker's own counts of the rules' catches for every recording, or it stops.

Planting lies in the features alone would have been cheaper. But only a generator knows whether a lie is witnessed, and a planted lie changes no ballot.

## The options

Options were compared on the bars' split, by the share of lies caught in time outside the rough grades, averaged over bars from 0.4 to 2% for that one lie. Differences under three points are noise.
Rows of one table share their data. The first two tables are from before slips were counted by their proved span.

### Which runs are examples, and what weighs them (206 hours of training, 172 of trial)

| option | trucks | phantoms |
| --- | --- | --- |
| every run in the last 0.8 s before the deadline | 65.8 | 59.0 |
| **only the last run that is in time** | 70.6 | 59.7 |
| the last two | 67.8 | |
| the best-scoring one in time | 68.5 | |
| the last, with less weight on old honest runs | 69.3 | 60.3 |
| and trees of depth 3 | 69.8 | 57.9 |
| or a network of 48 units | 56.4 | 49.6 |
| or the mean of the network and the trees | 66.6 | 64.0 |
| the last, with 500 slower trees | 70.1 | |
| without what bystanders make of the object | 69.9 | |
| without the live odds of seeing, and all that rests on them | 59.0 | |

With all 543 hours, the trees gave 70.8 for trucks, a network 64.7 and their mean 71.6. So trees alone stay: the service already evaluates them.

### What a liar could do to the features

A lie's runs were edited as a liar could edit them, and scored again.

| trees | as scripted | after flickering first | after a poor view first |
| --- | --- | --- | --- |
| age is free to lower the ratio | 72.3 | 64.0 | **51.8** |
| the same, also trained on aged copies | 70.3 | 82.3 | 63.0 |
| **no span may lower it** | 67.5 | 69.3 | 68.1 |

Free trees learn that a lie is 2.6 s old, which only fits the scripts. Trained on copies, they learn the copies.

| the vehicle's own record (159 and 110 hours) | trucks | feigning slips | phantoms | feigning slips |
| --- | --- | --- | --- | --- |
| as it is | 64.0 | **44.2** | 67.9 | **21.6** |
| left out | 63.2 | | 64.4 | |
| **no worse than its make's** | 64.0 | 63.2 | 68.9 | 66.4 |
| left out, and the make's habits too | 62.5 | | 17.0 | |

A make's habits are nearly all that tells a phantom from a lasting ghost. No group's say counts above the highest but a quarter, or one run if that is more.

A liar still has some levers that were not tried: sending more slowly, its stated height, and listing nothing beyond its target.

### Slopes (319 hours of each; caught at 1% accused)

| features that must not turn back | trucks | aged | phantoms | aged |
| --- | --- | --- | --- | --- |
| all that have a plain direction | 64.2 | 65.6 | 75.2 | 80.8 |
| spans of time | 71.1 | 64.9 | 79.3 | 79.3 |
| spans and habits | 72.6 | 65.6 | 81.0 | 82.1 |
| spans and sums | 68.6 | 70.4 | 77.3 | 80.8 |
| **spans, sums and habits** | 69.4 | 71.1 | 79.7 | 83.4 |

### More data

| recordings of training | trucks | phantoms |
| --- | --- | --- |
| 75 | 65.8 | 78.7 |
| 150 | 68.6 | 81.1 |
| 300 | 70.1 | 83.3 |

Each doubling gives about two points, so data alone will not close the gap.

### Bars

A fixed share of the budget for each lie put the phantoms' bar on the third longest ghost of 140 hours, and caught 20%. The two promised lies now share one bar on their ratios.
The lesser lies first shared another. That caught 1% of lesser misses ever, at 1.8% accused in the test, with 55% of trucks and 60% of phantoms in time. With a bar of their own and more weight on long runs, 39% are caught, at 2.2%.
**That change was made after the test had been scored once,** and its accused were read afterwards. So the next model needs test recordings beyond the first 200.

Lowering the two promised bars on the test, with the other lies left out:

| nats lower | all: accused, trucks, phantoms | mixed fleet |
| --- | --- | --- |
| 0 | 1.3, 52, 59 | 1.2, 47, 59 |
| 0.5 | 2.0, 59, 63 | 1.2, 51, 70 |
| 1 | 3.5, 63, 66 | 3.0, 58, 76 |
| 2 | 6.7, 73, 73 | 7.1, 66, 90 |

## What failed, and wrong guesses

- We expected the first trial's 85 and 94%. Its test had only production-grade mixed fleets and plain scripts. Here a quarter of all honest drives have a ghost as long as a lie, and
  the trees can't always tell such a make from a production-grade radar. Closing the levers above costs some five points more. How much of the gap each explains was not measured.
- Slips were first counted by how long they stood. A thinned or slow sender's ghost of one frame stands for up to a second, so every mixed fleet seemed to have lasting ghosts. They are now counted from the first
  fresh word to the last, and not if others came to see the object. On unequal data, phantoms rose from about 60 to 68.
- The lightest run made way when a record was full. A flood of ghosts then pushed out a hidden truck. Now the commonest kind makes way.
- Broken runs were expected to lose most. With runs found again by place, and not ended by a short agreement, 19 of 739 trucks had no run in time and 16 a short one. Of the other 275 that were late,
  **148 were partly behind something,** 28 were in weather, 28 were from slow or thinned senders, and 71 were in the open. Of the 32 highest honest runs, 15 had something in the way.
  So the odds of seeing a truck past a low car are still what loses most. A frozen prior for those odds, fitted offline, has not been tried.
