# The stages and the rows beside 0.7.0

**The question.** The engine was split into stages, flags moved into rows, and five things changed what it does: existence by witnesses, a sender's own class, its own sigma, probation, and `RadioGaps`.
Beside 0.7.0 (c7815409), catches, verified objects and unmarked scenes should be no more than a point lower, no more honest vehicles should be accused, and honest time with no weight should be under 1%.

**The answer.** Catches, verified objects and unmarked scenes hold. Two more honest vehicles of 3,965 are accused in ten-minute drives, and we have not traced why. `RadioGaps` stays, though it takes one lossy fleet over 1% with no weight.
The pilot costs more CPU a report in all six pairs, and both programs break promise 5 in every run of it.

Both programs ran in turn on an otherwise idle virtual machine with 32 AMD EPYC cores. No run is left out.

## Detection

The new program was 72137da8 with the rows merged in. `SEED` was 86400000, 86500000 and 86600000, which the tables call 4, 5 and 6.

```sh
calm='^((simulator|flatland|raycast|validation)/production|fleet/(simulator|raycast)/fine)/default'
build/evaluate --only "$calm" --seed SEED --makes 200 --drives 2 --seconds 600 --lie-runs 32 --json calm.json
build/evaluate --only '^fleet/(simulator|raycast)/lossy/default' --seed SEED --makes 200 --drives 8 --seconds 100 --lie-runs 80 --json lossy.json
# For marks, in each calm CELL, with OTHER = SEED + 50000:
build/evaluate --only ^CELL/default --seed OTHER --seconds 40 record --run OTHER --out calm
build/harborline replay --city calm/city.geojson --reports calm/reports.jsonl --out log.jsonl
```

Each program made its own traffic. The 18 recordings that were written out had matching short checksums, and the last three digits of each cell's count of reports matched too.

A figure that stands alone is the same for both programs, and `a → b` goes from 0.7.0 to the new one. Catches are within 3 s, unless the column says otherwise. Our summary missed the simulator's lies by kind, so its cells have only the count within 10 s.

| cell | seed | trucks | phantoms | moved cars | all in 10 s | accused in drives | among liars | no weight in drives, % | covered verified, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| simulator | 4 | | | | 748 | 1 of 250 | 0 | 0.17 | 94.49 |
| | 5 | | | | 727 | 2 of 250 | 0 | 0.17 | 94.55 |
| | 6 | | | | 741 | 4 of 250 | 0 | 0.16 | 94.24 |
| flatland | 4 | 84 of 125 | 184 of 202 | 163 of 170 | 452 | 5 of 146 | 0 | 0.99 | 93.58 |
| | 5 | 71 of 123 | 165 of 190 | 147 of 157 | 404 | 3 of 194 | 3 | 0.98 | 91.53 |
| | 6 | 90 of 141 | 169 of 187 | 155 of 169 | 441 | 1 of 136 | 2 | 0.95 | 93.49 |
| raycast | 4 | 57 of 115 | 120 of 126 | 181 of 194 | 378 | 5 of 178 | 4 | 0.04 | 94.37 |
| | 5 | 55 of 97 | 120 of 133 | 164 of 175 | 356 | 0 of 163 | 2 | 0.08 | 90.12 |
| | 6 | 48 of 108 | 126 of 138 | 168 of 181 | 357 | 1 of 129 | 2 | 0.05 | 95.55 |
| validation | 4 | **79 → 78** of 138 | 217 of 226 | 163 of 177 | 479 → 478 | 1 of 251 | 0 | 0.03 | 94.61 |
| | 5 | 79 of 139 | 248 of 256 | 185 of 200 | 532 | 6 of 379 | 2 | 0.04 | 96.35 |
| | 6 | 72 of 138 | 241 of 252 | 176 of 198 | 519 | 6 of 299 | 2 | 0.04 | 94.63 |
| fleet, simulator | 4 | | | | 632 | 3 of 274 | 3 | 0.32 | 94.34 |
| | 5 | | | | 599 | 4 of 274 | 5 | 0.36 → 0.35 | 94.55 |
| | 6 | | | | 620 | 10 of 274 | 5 | 0.31 | 94.62 → 94.61 |
| fleet, raycast | 4 | 37 of 95 | 94 of 119 | 123 of 156 | 282 | **9 → 11** of 194 | 6 | 0.06 | 95.37 |
| | 5 | 40 of 81 | 101 of 121 | 127 of 154 | 290 | 7 → 6 of 179 | 5 | 0.10 | 93.37 → 93.36 |
| | 6 | 34 of 90 | 98 of 114 | 124 of 153 | 281 | **4 → 5** of 145 | 3 | 0.11 | 96.52 |
| all | | 746 → 745 of 1,390 | 1,883 of 2,064 | 1,876 of 2,084 | | **72 → 74** of 3,965 | 44 | | |

Neither program marked any of 99,763 calm scenes as stale, degraded or truncated. In the 30 s runs among liars, where a start counts for more, honest time with no weight is 0.47 to 2.53% for both, within 0.01 of each other.
It is over 1% there in flatland and in the simulator's fleet.

## Lossy thinned senders

A small sample had suggested that `RadioGaps` loses catches and accuses more (bugs/RA5-a-failing-radio-gets-thinned-senders-flagged.md). So we also built the new program with `is_after_gap` always false.
Each cell gives 0.7.0, then the new program without the rule, then with it.

| fleet | seed | trucks | phantoms | moved cars | all in 10 s | accused in drives | among liars | no weight in drives, % | covered verified, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| raycast | 4 | 98, 97, 100 | 238, 238, 234 | 300, 301, 302 | 735, 735, 740 | 5, 5, 4 | 18, 18, 17 | 0.55, 0.59, 0.91 | 94.58, 94.56, 94.39 |
| | 5 | 94, 94, 93 | 247, 248, 246 | 324, 324, 327 | 743, 743, 743 | 3, 3, 2 | 21, 21, 22 | 0.56, 0.58, 0.96 | 92.39, 92.36, 92.09 |
| | 6 | 90, 90, 89 | 242, 240, 241 | 304, 305, 303 | 733, 732, 731 | 7, 8, 6 | 15, 16, 17 | 0.57, 0.60, 0.97 | 96.16, 96.15, 96.05 |
| simulator | 4 | | | | 1512, 1512, 1511 | 3, 3, 2 | 19, 19, 17 | 0.74, 0.76, **1.13** | 94.18, 94.18, 94.08 |
| | 5 | | | | 1478, 1477, 1482 | 7, 6, 3 | 13, 13, 10 | 0.77, 0.81, **1.21** | 94.11, 94.09, 93.94 |
| | 6 | | | | 1498, 1493, 1496 | 5, 5, 4 | 21, 21, 18 | 0.80, 0.83, **1.21** | 94.31, 94.31, 94.16 |
| all | | 282, 281, 282 | 727, 726, 721 | 928, 930, 932 | | 30, 30, 21 | 107, 108, 101 | | |

There were about 696 trucks, 928 phantoms and 1,200 moved cars, and 5,533 honest vehicles in drives and 42,744 among liars.

**The small sample misled.** The rule spares 16 of 138 accused, and costs half a point of phantoms and nothing in the other lies. So it stays. Its price is 0.4 points of honest time with no weight, on a radio that loses 4 to 25% of reports.

## The pilot

The new program was 77dd47e2. `NODES` was 120 and 8, and `SEED` was 86701 to 86703.

```sh
scripts/bench --nodes NODES --seed SEED --warm-up 8 --duration 30 --kill-at 15
```

| nodes | seed | CPU a report, µs | p99, ms | the hot spot's p99, ms | its fresh, % | its gap, ms | the city's gap, ms | truncated when warm, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 120 | 86701 | 237.0 → 281.1 | 14.7 → 18.2 | 21.7 → 28.1 | 100 | 169 → 204 | 156 → 154 | 0.15 → 0.17 |
| | 86702 | 253.8 → 262.4 | 15.3 → 16.0 | 25.8 → 24.7 | 100 | 215 → 156 | 158 → 148 | 0.15 → 0.16 |
| | 86703 | 247.5 → 262.9 | 16.0 → 16.4 | 24.7 → 24.1 | 100 | 191 → 225 | 156 → 150 | 0.16 |
| 8 | 86701 | 170.4 → 177.1 | 43.3 → 42.4 | 98.7 → **never** | 99.13 → **98.92** | 257 → **416** | 241 → **368** | 2.96 → 3.03 |
| | 86702 | 155.3 → 168.1 | 33.4 → 40.6 | 36.4 → 69.8 | 100 → 99.85 | 213 → 220 | 220 → 266 | 1.38 → 2.14 |
| | 86703 | 163.5 → 164.2 | 37.2 | 86.7 → 41.5 | 99.86 → 100 | 227 → 202 | 198 | 1.61 → 1.55 |

The city's reports were 100.00% fresh, but for the new program's 99.92% and 99.99% in the first two runs on 8 nodes. The fleet sent at most 0.13% of its reports over 5 ms late.

| nodes | seed | trucks in 3 s | phantoms | moved cars | accused, of 3,935 | no weight, % |
| --- | --- | --- | --- | --- | --- | --- |
| 120 | 86701 | 14 of 15 | 19 of 20 | 18 → 19 of 19 | 4 → 3 | 0.53 → 0.55 |
| | 86702 | 13 of 14 | 16 of 16 | 18 of 19 | 1 → 2 | 0.50 → 0.48 |
| | 86703 | 10 of 11 | 15 of 15 | 18 of 19 | 4 | 0.55 → 0.51 |
| 8 | 86701 | 15 of 15 | 19 of 20 | 18 → 19 of 19 | 3 | 0.87 → 1.00 |
| | 86702 | 13 of 14 | 16 of 16 | 18 of 19 | 3 → 2 | 0.91 → 0.93 |
| | 86703 | 10 of 11 | 14 of 15 | 18 of 19 | 4 | 0.98 → 0.84 |

In all twelve runs, promises 1, 2 and 4 were kept, and so was 3 as far as shows without the reports. **Promise 5 was broken in all twelve:** one late liar among the 26 to 32 that it covers is over its 1%.
On 86703, one moved car took 12 s to catch, on both sizes, where 0.7.0's slowest took 3.8 s.

The median CPU a report is 6% higher on 120 nodes (262.9 against 247.5 µs, and above 0.7.0's range), and 3% higher on 8 (168.1 against 163.5, and inside it). We have not profiled the difference.
