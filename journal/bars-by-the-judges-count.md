# Bars by the judge's own count

## The problem

The [first learned judge](the-ratio-on-the-pair.md) had bars for 1.65% accused, and accused 2.9%. Its trucks' trees lost on the generator that they had not met, and it had never met a real detector's errors.
The corpus now names the route of each false flag. We made 1,270 new hours of it, which the trees had not seen. Figures are percentages of ten-minute drives.

## Where the false flags came from

In production-grade mixed fleets, with the trucks' bar at 3.7:

| route | as it was (129 h) | once a noisy sensor of a make that slips counts as erring (284 h) |
| --- | --- | --- |
| the plain rule, on a clean record | 1.4 | 0.5 |
| the ratio: moves | 0.5 | 0.5 |
| the ratio: trucks | 0.4 | 0.1 |
| the ratio: phantom people | 0.4 | 0.2 |
| the ratio: all others | 0.1 | 0.2 |
| a truck in pieces, or one that outlasted the ratio's say | 0.1 | 0.4 |
| the slow sum and the broad Beta | 0.3 | 0.4 |
| all | 3.2 | 2.3 |

So the bars were not the trouble. Slow and thinned senders open few pairs, so their records looked clean, and the plain rule judged them. What was left of that were makes that a region had not yet learnt.
The ratios now have a budget of 1%, and the rest is left for the other routes. The lesser misses' bar rose from 4.25 to 4.6, which took their false flags from 7 to 3 in 806 hours, and their catches from 22 to 16%.

## Trucks

We left out one generator at a time. Each cell is the accused and the caught on that generator, at a bar that the other two set. Liars were the corpus's restless ones, who are harder to catch than scripted ones.

| trees | simulator | raycast | flatland |
| --- | --- | --- | --- |
| all features | 0.3, 74 | 1.4, 38 | 0.5, 63 |
| the pair's cues and the make's rates alone | 0.4, 77 | 1.1, 36 | 1.2, 66 |
| without the make's rates | 0.2, 75 | 1.5, 39 | 0.5, 60 |
| with only its rates of misses | 0.3, 76 | 1.2, 37 | 0.5, 61 |
| three levels; two | 0.3, 74; 0.4, 75 | 1.1, 39; 1.5, 41 | 0.8, 61; 0.8, 61 |
| the mean of the first two rows | 0.2, 77 | 1.1, 36 | 0.8, 63 |

**That chose nothing,** since the differences are noise. It showed that an unmet generator can be accused four times as often as the rest, so the trucks' bar is set for 0.3%.
Honest runs that nearly ripened, as further examples, gained at most a point, or three on an unmet generator, and are not harvested. Training again on the new hours gained nothing for trucks, phantoms or moves, so the trees are the first judge's.

That left a blend with the rules' older forest, which had been fitted to all three generators and so could not be tried that way. At bars that accuse 0.3% of the training traffic:

| the ratio's share | caught there | validation: accused, caught |
| --- | --- | --- |
| 1 | 59 | 2.5, 56 |
| 0.7 | 61 | 2.3, 61 |
| **a half** | 58 | 1.1, 58 |
| 0 | 39 | 0.2, 47 |

**We chose the half after seeing that last column,** which is of the validation generator's recordings 300 to 349. Four of its research-grade false flags were seen besides. So those are spent, and that generator is less independent than it was. No tree or bar was fitted to it.
On 94 hours of mixed fleets in bad weather, the real judge accused 25 vehicles with the older forest and the plain rule for trucks. It accused 6 with the mean alone, a truck's pieces halved, and no plain rule at once for a noisy sensor of an unknown make.

The mean alone failed a floor of raycast's mixed fleet, with 45% of trucks for 48. So the plain rule still convicts unless the ratio is well under its bar. Pieces were not halved in the end, since the tests of lies told on and off were not run with that.

| the plain rule yields from | false trucks: all, raycast's mixed fleet | caught there |
| --- | --- | --- |
| the bar | 0.3, 0.3 | 30 |
| 1 nat under it | 0.4, 0.5 | 35 |
| **2 nats** | 0.5, 0.6 | 39 |
| 5 nats | 1.0, 2.1 | 40 |

## Makes that err much

The ratio accused 18% for trucks with KITTI's errors, and 4.1% with research-grade sensors. Their honest losses are in a clear view, so no bar parts them from lies, but they end within about 5 s.
Weighing poor grades four times left KITTI at 15%. So a last tree makes the runs of a *dim* make wait, if it misses over 35% of far people.

| the wait, at a bar of 3 | research-grade | KITTI | trucks in time: the simulator's mixed fleet, KITTI |
| --- | --- | --- | --- |
| none | 4.1 | 18 | 78, 73 |
| to 4 s | 1.4 | 0 | 75, 9 |
| **to 5.5 s** | 1.0 | 0 | 75, 4 |
| the same, from 27% of far people or with lasting ghosts | 0.5 | 0 | 70, 4 |

A dim make that hardly misses near vehicles waits only for trucks beyond 18 m, which catches 44% of KITTI's. We read KITTI's fitting sequences for that: all their long losses were beyond 20 m. Its other sequences were not read.
A sharp sensor of a dim make counts as erring, or the plain rule judges it: that took those sequences from 2.4 to 1.2%, and the flat world's research grade from 3.2 to 0.8%.

**What failed.** KITTI's phantom people never reach the bar, though its ghosts end within 6 s. Five nats more from 9 s would catch 95%, and take research-grade sensors' false phantoms from 0.9 to 2.4%, so we spared those.
A higher bar for a make with long ghosts took the corpus's "lasting ghosts" only from 3.6 to 3.4%.

## A fifth of a make could teach it

In one recording, a fifth of the vehicles listed a phantom for 1.6 s in every 5. Few of them were flagged, the make seemed to have lasting ghosts, and 3 of 7 steady inventors went free, where none had without them.

| each group counts for at most | of the 7, caught in time | on 231 paired hours |
| --- | --- | --- |
| three times what three quarters keep under | 4 | not run |
| three times what two thirds keep under, and one error more | 6 | phantoms and moves unchanged, but false trucks rose from 2 to 4 |
| **the same, for all but the shares of misses** | not run | not run |

Honest groups meet the hard views very unevenly, so we take it that the cap had hidden their misses there. A fifth can still raise a share of misses by about 0.15.

## The last measurement

These are percentages at commit a62e276d, with 95% intervals in brackets, and 0.7.0's on the same seeds after the slash. Catches are those in 3 s.

| drives of 100 s | hours | accused | trucks | phantom people | moved cars |
| --- | --- | --- | --- | --- | --- |
| **one production-grade make** | 176 | 1.1 (0.6-2.0) / 1.4 | 74 (67-80) / 74 | 96 (93-98) / 94 | 96 / 96 |
| simulator | 56 | 0.6 (0.2-2.2) / 0.6 | 100 (94-100) / 100 | 100 (97-100) / 99 | 98 / 97 |
| flatland | 39 | 0.9 (0.2-3.1) / 1.3 | 73 (59-84) / 71 | 89 (79-95) / 87 | 95 / 95 |
| raycast | 35 | 1.9 (0.7-4.7) / 3.2 | 58 (42-71) / 58 | 94 (83-98) / 92 | 96 / 96 |
| validation | 46 | 1.4 (0.6-3.6) / 1.1 | 55 (40-69) / 57 | 97 (91-99) / 95 | 94 / 96 |
| **mixed fleet** | 178 | 2.3 (1.6-3.4) / 5.9 | 68 (63-73) / 64 | 85 (81-87) / 83 | 77 / 78 |
| simulator | 107 | 1.1 (0.5-2.2) / 3.4 | 82 (76-87) / 74 | 94 (91-96) / 88 | 78 / 80 |
| raycast | 71 | 4.1 (2.6-6.4) / 9.6 | 38 (29-47) / 43 | 63 (55-70) / 71 | 74 / 72 |
| both, fine | 25 | 0.7 (0.1-3.6) / 3.2 | 74 (60-85) / 72 | 88 (79-93) / 88 | 80 / 81 |
| both, rain | 25 | 4.5 (2.2-9.0) / 12.3 | 65 (51-77) / 59 | 83 (73-89) / 84 | 74 / 78 |
| both, fog | 25 | 2.6 (1.0-6.5) / 4.5 | 71 (53-85) / 68 | 73 (59-84) / 67 | 79 / 76 |
| **research-grade** | 72 | 1.8 (0.9-3.6) / 11.8 | 0 (0-7) / 4 | 0 (0-5) / 6 | 3 / 17 |
| **KITTI's test sequences** | 42 | 0.4 (0.1-2.2) / 1.6 | 50 (28-72) / 75 | 0 (0-9) / 8 | 100 / 69 |
| its others, which were studied | 28 | 0 (0-2.3) / 63 | 42 (23-64) / 41 | 0 (0-10) / 38 | 46 / 5 |

Within 10 s, 83% of KITTI's hiders and 11% of its inventors are caught, and 15% and 1% with research-grade sensors. 0.7.0 caught 82, 31, 11 and 8%.

**The mixed fleet misses the 2%,** with 2.4% (1.8-3.3) over its 259 hours, and so does raycast's one make, with 2.3% (1.2-4.3) over 65.

The floors and the scripted liars moved the bars after they were counted: phantom people from 2.4 to 1.8, moves from 2.69 to 2.34, lesser misses from 4.6 to 4.4, and trucks from 3.75 to 3.83. The ratio's say on a phantom fell from four limits to two.
So a new training gives other bars than those that are shipped. Phantom people now accuse 1.5% of a mixed fleet, where the corpus had 0.2% for their ratio at the first bar. With a bar of 2.0, the short drives had 12 of them for 13.
We did not trace their routes. That is where to look next, and the simulator's rain first, which accused 8 vehicles in one ten-minute drive. `bench.judge` itself was not run after its last changes.

Each row adds these to `build/evaluate --makes 200`, with `--seconds 100` unless it says otherwise.

| cells, each with `/default` | seed | drives, runs with liars |
| --- | --- | --- |
| `fleet/…`: fine, rain, fog, night, low sun, canyon and jam | 9400000, and 9450000 for more liars | 4, 3; 0, 5 |
| `…/research` | 9500000 | 6, 3 |
| `real/tracked` | 9600000 | 12, 4 |
| the same, with the fitting sequences as `--test-sequences` | 9650000 | 8, 4 |
| `…/production`, for 600 s | 9700000 | 2, 0 |
| `fleet/…`: fine and rain, for 600 s | 9900000 | 1, 0 |
