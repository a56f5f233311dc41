# The panel and the causes beside 0.7.0

**The question.** Regions now charter with a panel of nodes, leaders give way on slow lines, and a little more state is saved. Does the pilot cost more, change leaders more often or start more slowly than on 0.7.0 (c7815409)?

**The answer.** On 120 nodes a report costs 4% more CPU, the start is no slower, and every report is fresh. **On 8 nodes the hot spot is worse in all three pairs,** and we have not traced why.
Both programs break promise 5 in every run.

The new program was 9169fd8a. Both ran in turn, 0.7.0 first, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each size has three pairs on one new seed, and no run is left out.
Each commit used its own fleet and checker. `NODES` was 120 and 8.

```sh
scripts/build harborline
scripts/bench --nodes NODES --seed 91437 --warm-up 8 --duration 30 --kill-at 15 --json figures.json
```

We ran the second command's `bench/live.py` through a small wrapper. It timed `harborline up`, and counted `leads, in epoch` in the nodes' logs when `up` returned, just before the kill, and at the end.

In the tables, `a → b` goes from 0.7.0 to the new program, and a figure that stands alone is the same for both.

## Cost and latency

| nodes | pair | CPU a report, µs | fresh, % | p99, ms | longest gap, ms | truncated when warm, % |
| --- | --- | --- | --- | --- | --- | --- |
| 120 | 1 | 268.3 → 286.4 | 100 | 15.7 → 16.0 | 189 → 162 | 0.16 → 0.19 |
| | 2 | 271.7 → 282.9 | 100 | 16.7 | 209 | 0.16 |
| | 3 | 272.5 → 280.5 | 100 | 15.7 → 16.4 | 195 → 193 | 0.16 |
| 8 | 1 | 159.7 → 192.3 | 99.999 → **99.52** | 34.9 → 71.3 | 201 → 319 | 2.00 → **11.17** |
| | 2 | 168.1 → 174.2 | **99.23** → 99.92 | 112.4 → 46.3 | **520** → 336 | **15.04** → 3.30 |
| | 3 | 169.1 → 167.4 | 99.995 → 99.91 | 41.5 → 38.9 | 208 → 318 | 2.04 → 3.66 |

The median CPU a report is 4% higher on both sizes, and above 0.7.0's range: 282.9 against 271.7 µs, and 174.2 against 168.1. On 8 nodes the two ranges overlap. The fleet sent at most 0.28% of its reports over 5 ms late.

| nodes | pair | the hot spot's fresh, % | its p99, ms | its gap, ms | a node's mean writes, MB/s | peak memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 120 | 1 | 100 | 24.2 → 25.2 | 189 → 162 | 0.12 → 0.16 | 178 → 185 |
| | 2 | 100 | 26.3 → 28.1 | 209 | 0.12 → 0.16 | 193 → 184 |
| | 3 | 100 | 23.6 → 25.8 | 195 → 193 | 0.12 → 0.16 | 175 → 189 |
| 8 | 1 | 100 → **95.04** | 39.7 → **never** | 189 → **319** | 2.08 → 2.35 | 256 → 269 |
| | 2 | 99.97 → **99.20** | 50.4 → **120.0** | 204 → **336** | 2.09 → 2.29 | 280 → 261 |
| | 3 | 99.98 → **99.25** | 45.3 → **125.3** | 182 → **318** | 2.11 → 2.26 | 246 → 263 |

Each program had one bad run on 8 nodes. In 0.7.0's, the rest of the city suffered and the hot spot hardly did. Writes are about a third higher on 120 nodes, and a tenth on 8.

## The start and changes of leader

The logs held 120 takeovers when `up` returned, in every run. The table counts the later ones.

| nodes | pair | `up`, s | takeovers before the kill | after it |
| --- | --- | --- | --- | --- |
| 120 | 1 | 3.1 → 3.5 | 75 → 86 | 2 |
| | 2 | 5.2 → 3.6 | 86 | 2 |
| | 3 | 3.8 → 3.1 | 86 → 89 | 2 |
| 8 | 1 | 0.8 → 0.9 | 103 → 129 | 18 → 26 |
| | 2 | 0.8 → 0.9 | 116 → 122 | 21 → 29 |
| | 3 | 0.9 | 124 → 125 | 27 → 24 |

The new program has a few more, but the ranges overlap or touch. We did not record their reasons, so we can't say whether any leader gave way for a slow line.

## Detection and the promises

| nodes | pair | liars caught in 3 s, of 49 witnessed | in 10 s | in time, of the 28 that promise 5 covers | accused, of 3,935 | honest with no weight, % |
| --- | --- | --- | --- | --- | --- | --- |
| 120 | 1 | 47 | 48 → 47 | 26 | 5 | 0.48 → 0.55 |
| | 2 | 47 | 48 | 26 | 5 | 0.57 → 0.56 |
| | 3 | 47 | 47 → 48 | 26 | 5 | 0.60 → 0.55 |
| 8 | 1 | 47 → **45** | 48 | 26 → **24** | 5 | 0.77 → **1.33** |
| | 2 | 47 | 47 → 48 | 26 | 5 | **1.16** → **1.06** |
| | 3 | 47 | 47 → 48 | 26 | 5 | 0.96 |

The 47 are 11 of 12 trucks, 17 of 18 phantoms and all 19 moved cars. The 45 have one truck and one phantom fewer.

**Promise 5 was broken in all twelve runs,** by `liar_not_caught`. The checker found no other breach. It did not have the reports, so it checked promise 3 only in part.

## What is missing

We began three more pairs on 8 nodes with seed 91438, to see whether the hot spot's loss holds on another seed. The build of 0.7.0 overran the five minutes that we gave it, so nothing ran. The finding rests on one seed.

## Five more seeds: no regression

We ran five more pairs on 8 nodes, on seeds 91437 to 91441, with f2dba3bf as the new program. We added `--timeline 1` and kept the nodes' logs.

| seed | CPU a report, µs | the hot spot's fresh, % | its p99, ms | its gap, ms |
| --- | --- | --- | --- | --- |
| 91437 | 181 → 171 | 99.83 → 99.72 | 52 → 70 | 196 → 216 |
| 91438 | 182 → 172 | 98.98 → 98.97 | 156 → never | 620 → 266 |
| 91439 | 166 → 176 | 98.96 → 99.99 | never → 48 | 262 → 226 |
| 91440 | 168 → 176 | 99.999 → 99.70 | 46 → 99 | 204 → 291 |
| 91441 | 167 → 163 | 99.41 → 100 | 103 → 41 | 397 → 198 |

So the three pairs above were chance, and both programs lose up to 1% there. Of the 6,837 reports that got no fresh scene in these ten runs, all but 96 came in the three seconds after the kill.

The dead node's regions go to survivors whose lanes are already busy. Those leave 1,000 to 4,500 reports a second unjudged, until the balancer has moved regions away or the junction has a second core, which takes a second or two. No leader gave way for a slow line: no log has such a reason.
The cure is to place a dead node's regions by their last cost, which is speed work. This does not explain the one run that lost 5% with no fault.
