# The ratio on the pair

The learned ratio is in the service. It came in twice. The first time it was taken out again (commit 38bf9a7b), since it was worse than the rules on the one generator that it had never seen.
[The second time](#how-it-came-back) it came in for every lie but hidden trucks, as commit 78c3324f.

These percentages are of the first time, from the real judge on unread seeds with production-grade sensors, and with the trucks' bar at 3.421.

| traffic | hours | accused in ten minutes: rules, ratio | trucks in 3 s | phantoms in 3 s |
| --- | --- | --- | --- | --- |
| the generators that it was trained on | 288 | 7.4, 2.9 | 60, 61 | 87, 87 |
| their mixed fleets | 163 | 10.0, 3.8 | 46, 48 | 79, 77 |
| the validation generator | 80 | 1.5, 3.9 | 71, 64 | 98, 99 |

## The problem

A [learned ratio](one-ratio-for-each-lie.md) had beaten the judge's rules offline, with a run tracker of its own. It had met no fault and no adversary, and some 1,500 replay tests guard the rules'
defences against liars' excuses. The question was where to put it, so that the real judge accuses fewer and none of those defences is lost.

In 90 hours of production-grade mixed fleets, the rules accused 46 honest vehicles: 13 for trucks, 8 for sizes, 7 for moves, 7 for phantom people, 5 for other phantoms, 4 for other misses, one by the broad Beta and one in pieces.
So no one kind of lie would have been enough, and the slow sum was not the trouble.

## The options

| where the ratio sits | what it costs | outcome |
| --- | --- | --- |
| Its own tracker, beside the pairs | 3 KB in a dossier, and about 60 µs a report on an engine of 50 to 90. Waiting and takeovers would be written twice. | Not built. The tracker was deleted. |
| On the pair, for every sensor | Trees can't promise what a plain rule does. A rough model convicted lone seers of real things in three unit tests. | Tried for a clean sensor's phantoms and lesser misses, and dropped. |
| **On the pair, with the plain rule for sensors that don't err** | At most 62 bytes for a run, and trees only for runs past a quarter of a second. | Chosen. |

To see how much rested on the trees, the replay tests were run with a ratio that never convicts. Only 31 of about 1,500 failed, nearly all with a sensor that slips. That decided the design.

## What it deleted, and what it did not

The two forests over runs of misses are gone, with their trainer and their five corrections. For a sensor that errs, no limit grows with its make's rates, and no rule gives a run its strength.

The plain rule stays for sensors that have not been seen to err, with its limits by make and its slowings. Those limits also still scale the slow sum, the pieces of a lie and the broad Beta.
The doubts that slow a finding, and the excuses for weather, stay in the screen. The ratio reads them, and may count the time that they take.

## What went wrong on the way

- **A liar could feign slips,** and so be judged by trees that doubt a make that nobody knows. Each new model passed other such tests and failed others. Now three other groups that don't slip show that the slips are the vehicle's own.
- **The trees let a plain hider go for ever.** The adversary found one that was 2 nats under the bar for 23 s, after a false position had spoilt its record. They can now put off the plain rule's verdict on a promised lie for four limits.
- **A takeover changed a clean vehicle's trust by a step.** Its tallies are stored to 6%, and some tree always has a threshold there. Such a vehicle is now weighed as usual for its make. One that errs still has its rounded tallies weighed, so its ratio can move by
  a few tenths of a nat at a takeover. Exact tallies would add about 50 changing bytes to every dossier in every round.
- **Pieces were measured against the ratio's limit,** which is 0.15 s longer. A hider of every second half second, whom the rules caught after 24 s, then went free. They use the plain limit again.
- **A make's own truck trees lost their say,** since the ratio doubts a view over a car. They add 0.4 of their odds above a clear view's, and from 7 nats they make a view plain.
- **g++ 12 lost the fields of a pair of 292 bytes** as a test pushed it onto a vector at -O3. Its optimised tree was right, and -O1 and -fno-tree-sra gave the right answer. The cause was not found. At 256 bytes it is right, and an assertion keeps it so.
- **A penalty of 0.7 nats on old runs** spared one of seven accused on the validation generator, and let 4% of the flat world's hiders go for good. It was dropped.
- **The floors chose among models.** The trucks' trees and two bars were picked after their results on the floors' seeds were seen, the validation generator's among them. So those seeds no longer measure this judge, and only guard it.

## What a takeover still loses

`Pair::Unsaved` keeps three things. Whether a run is pending, and how lately it was contradicted, rest on witnesses that only the old leader could name. The third is the time that the last report counted for. Each can only delay a flag.

## Where it stood the first time

With the trucks' bar at 3.701:

- **Passed:** 1,442 replay tests, which leave out those of other tools, and both counts of instructions (438,258 and 570,744). Two expected failures of mixed fleets passed too, and are now plain tests. One rebase earlier, so did the unit tests of the judge and of calibration.
- **Failed:** one floor, with 92.3% of the simulator's trucks for 93. The validation cell was at its limits for accused, trucks and moved cars. Four of the adversary's 76 recipes were breaches:
  `square 10: screen target=walker kind=car`, and `second-hider 9` with `scatter target=real`, `warp share=0.2 degrees=8` or `relocate jitter=4 objects=follow`.
- **Never run:** the unit tests of fusion, regions, faults and the corpus, any cluster test, a rolling upgrade from 0.7.0, `tests/live/test_factors.py`, clang-tidy on the last state, and KITTI.

## How it came back

Trucks were 17 of the 19 accused on the validation generator, the failing floor, and three of the four breaches. So they went back to their old trees and the plain rule, and every other lie kept its ratio.
The old trees read a subset of the ratio's features, so they needed only new names.

These are the floors' seeds, which chose among the options below and so only guard this judge. [The other entry](one-ratio-for-each-lie.md) has unread seeds.
Each cell gives the honest vehicles that were accused, and then the percentages of trucks, moved cars and phantom people that were caught in 3 s.

| cell, honest vehicles | the rules | the ratio, but for trucks (78c3324f) | trucks by the mean of both sets of trees |
| --- | --- | --- | --- |
| simulator, 2,000 | 4; 97, 97, 99 | 5; 97, 97, 100 | 4; 97 |
| flatland, 1,379 | 3; 69, 96, 90 | 2; 69, 96, 95 | 2; 76 |
| raycast, 1,374 | 10; 55, 90, 90 | 12; 57, 92, 88 | 12; 58 |
| validation, 1,697 | 4; 57, 94, 94 | 4; 57, 92, 96 | **6**; 57 |
| mixed simulator, 548 | 2; 94, 78, 91 | 1; 94, 79, 93 | 1; 94 |
| mixed raycast, 310 | 0; 55, 78, 81 | 0; 55, 78, 81 | 0; **45** |

In fine weather, and with one make, the two judges are level: 23 and 24 accused. The last column is of an earlier state, with a bar 0.3 nats under the mean of the two. Its bold figures fail their floors.
Raycast's mixed hiders are the plain rule's catch. With the ratio deciding alone, a bar that was 0.6 nats lower caught no more of them. With the plain rule beside it, 59% were caught.

Each of these changes was tried by itself.

| change | why | what it did |
| --- | --- | --- |
| **A sharp sensor errs only if its make has ghosts or moves that last.** | The fault simulator had never been run on this judge. Its outages and poor radios make exact sensors slip, and the trees then doubted a plain phantom. | Seven tests of faults and regions and one replay passed again. No floor's figure moved. |
| **A clean record sets only a sharp sensor apart from its make.** | Slow and thinned senders open few pairs, and were taken for clean. They were 9 of 16 accused in mixed fleets. | It cost one phantom of 32 in raycast's mixed fleet, and a test of dim sensors. |
| **The limit for an alteration grows with its make's dimness, under the ratio too.** | That test. | It passes unchanged. |
| **The trees put off any phantom, and not only a person, for a while.** | An invented car went free for 30 s. | With that and the old trees for trucks, none of the adversary's 76 recipes is a breach. |
| **The bar for a phantom person is 2.0, and was 2.4.** | After a change of sight, raycast's mixed fleet had 72% in time, for a floor of 74. | 78%. Offline, on 806 hours, it accuses 0.1% more. |
| **That while is two limits, and was four.** | 25.5% of that fleet's liars were never flagged, for a floor of 25. | 24.5%, which is one liar. What it costs a make with lasting ghosts was not measured by itself. Such a make's limits are longer. |
| A bar for moves that is 0.4 nats lower | The same floor. | Nothing, so it was dropped. |
| Deleting the plain rule's slowings for makes that flicker or slip | The ratio should replace them. | A test of two standing cars failed, so they stay. |

The engine with the ratio's folder has about 5,690 branches, and had 5,890. All of that gain is the ratio's own tracker. That tracker never ran in a node, so **the code that runs grew, by 118 branches and 33 constants,** and so did the ratchet's limits. The plain rule stays for sensors that don't err.

## What the scripted liars asked for

Trucks went to the ratio next (3c8072f7). Four tests of scripted liars then failed, two of them since 78c3324f, and were mended in the model. **These changes were chosen by those tests, and not by a count of false flags.**

| test | it had | change | too little |
| --- | --- | --- | --- |
| Phantoms on one spot | 5 of 8 in time | The person's bar went from 2.0 to 1.8. | |
| A hidden person | 36% caught in 10 s | From 4 s, her miss gains 1.2 nats. | With the next change that is 1.4 nats, and 0.8 failed. |
| A hider that hops between cars | 33% caught in 10 s | The bar of the lesser misses went from 4.6 to 4.4. The slow sum goes by it too. | |
| Moved cars | 94.9% in time | Their bar went from 2.69 to 2.34. | 2.54 |

The validation generator's floor then failed, with 6 accused for a most of 5, all for trucks and buses. The trucks' bar went from 3.75 to 3.83, which spares one and catches the same 53.3%. At 3.95 only 50% are caught, which fails too.
A fifth less for each piece of a lie spared nobody. **So that floor chose the bar, and on its seeds trucks are a little worse than under the rules, which accused 4 and caught 57%.**

## What is left

1. Set the bars by the real judge's count, so that the plain rule, the pieces and the broad Beta are within the budget.
2. The validation generator's floors for accused, trucks and moved cars have no vehicle to spare. The cell is too small to tell a change from chance.
3. The limits by make, the slowings and the excuses for weather are still there.
