# What counts as evidence

**Problem.** The first complete engine (0973046) caught 77 to 87% of the three main lies in 3 s, and flagged 27% of honest
vehicles in 30 s. That is over five flags for each ten-minute drive, against a limit of one in fifty.

**How we worked.** We printed the state behind every false flag on the simulator's production-grade sensors, and fixed the
commonest cause. Rates are flags for each 100 ten-minute drives, from runs of 30 or 60 s with 5,000 vehicles in all. The first row is a
commit, the last is just before one, and the others were steps between them.

| change | rate |
| --- | --- |
| runs weighed against a limit, with alignment (0973046; 500 vehicles) | 527 |
| a car called a truck is not evidence; a supported track always beats a vehicle's own duplicate; offsets count by degree | 54 |
| grace and leniency where misses are common; doubtful offsets drain the sum; a lately corroborated object is nobody's phantom | 4.8 |
| longer limits for pedestrians and far cars; a jump counts for more than a drift; denser traffic in the simulator | 5.4 |
| a long vehicle alongside casts its whole shadow (landed in 453b54d) | 2.0 |

**Wrong guesses.**
- We expected single long runs to be the danger. Most false flags were many short runs on one hard object, which a concave
  surprise adds up faster than agreement forgave. The concavity is what catches half-time lying, so we kept it for large objects
  and gave the rest a grace. Half-time hiding of a car or pedestrian is therefore mostly not caught.
- We took 4 sigmas to be rare. A vehicle has millions of looks, and honest offsets of 9 sigmas occurred. They overlap a 3 m lie,
  and no threshold parts them. What does is the onset: drift never moves 1.5 m in one report.
- A box's error lasts as long as the track, so each encounter is one draw, and 4 sigmas comes up often. Blame for size starts at
  4.6, with sigma learned from the eighth moment.

**Given up.** With limits for pedestrians of 2.65 s within 27 m and 5 s beyond, 8 of 37 false flags in 500 drives were honest misses of them, some over
4 s long. The false-flag limit comes first, so the limit is 4 s and more, and a hidden pedestrian is not caught in 3 s. A truck
called a car is never blamed. We considered blaming it in regions that had seen no such confusion, and didn't build it: one honest
fleet that confuses only that way would lose a vehicle in every region.

**Without velocities** the fused error was 0.83 m, no better than one vehicle's 0.79 m. We derived velocity from the fused track,
and twenty borrowed velocities drowned a connected vehicle's own, so its track lagged whenever it braked. Deriving it from each
vehicle's own steps (ad04ca9) gave 0.47 m, against 0.40 m with velocities, and moved objects caught in 3 s rose from 69% to 94%.

**Research-grade sensors** with default settings flagged 146 in 100 drives, even with the live stretch of limits. After `calibrate`
(just before 3b92404) it was 5 in 376 drives, with limits near 10 s. Few liars were caught within their 15 s. Fitting each range band apart gave 17 in
100, since far bands had too few runs, so a family's bands are now stretched together.

**Other worlds' misses.** On the held-out model most false flags were `hidden`, and longer limits barely helped, so the misses there
are long. We didn't look inside it. We gave a throwaway copy of the simulator eight other rules instead: two of crude shadows ordered by centre,
a cliff in visibility, two of fading detection, 3% of small objects and cars that nobody reports but that still hide others, a true range of 38 to 50 m
for a fifth of the fleet, and heavy-tailed gaps with lists cut at 16 to 32. Each row is the same 448 ten-minute drives' worth of 60 s runs,
an eighth under each rule. The rules were written to break the method and the fixes chosen on them, so these are no estimate of a real rate.

| change | `hidden` false flags | short range | unreported occluders | the other six |
| --- | --- | --- | --- | --- |
| before | 41 | 19 | 15 | 7 |
| far misses need a proven range; flicker allowed in all but near, open views; a pair drains out of view; a view must settle | 19 | 1 | 13 | 5 |
| shadows ordered by centre too; misses that share a bearing count for less | 14 | 1 | 10 | 3 |
| a view settles once, and only for an object never seen | 15 | 1 | 11 | 3 |
| misses put down to range or a shared shadow teach the region no blindness (c643e31) | 17 | 1 | 13 | 3 |

Making every view settle for three reports after each poor look cut hidden cars caught in 3 s from 88 to 75 of 111, and trucks from 122 to 116
of 128. The kept rule catches 88 and 120. It still costs never-reported trucks: 68 of 94, against 75 with no settling. What remains is mostly a car
that slips behind something that nobody reports. We found nothing in a report that tells that from hiding.
The last row gives a little back on purpose: without it, a vehicle that hid two neighbours taught the region to excuse it, and was never flagged.

**It mostly didn't transfer.** We then ran the held-out model once, at c643e31. False flags fell by a
fifth, which is within chance, and a quarter fewer hidden trucks were caught in 3 s. Most of our gain was against short range, so that is
probably not what goes wrong there. We changed nothing after seeing this.
