# Bounds on time with no weight

**The problem.** Null trust is no catch, but it was a free acquittal: nothing limited it. A judge that withheld weight whenever it was unsure would have passed.
With every unaccused vehicle's trust blanked in the log, 135 of 150 sampled replay cases still passed.

## What the tests had

In 1,315 replayed logs, this is the longest total that an unaccused vehicle had null trust:

| time | logs | why |
| --- | --- | --- |
| up to 0.3 s | 1,145 | its first report, or a handoff |
| 0.4 to 1.2 s | 79 | mostly a slow sender's first report |
| 1.6 s | 1 | a poor fix |
| 3 s or more | 90 | `lost_position` in most, and else `in_doubt`, `blinded` or `overdue` |

So the bound is 1.5 s, and the 40 or so tests above it name the vehicles and the cause with `@without_weight`. That holds for liars too, so a test in which a liar only loses its weight says so.
The helper can't tell liars from honest vehicles, and it needn't. With the blanking, 149 of the same 150 cases now fail.

## Options for `check`

| option | verdict |
| --- | --- |
| A breach from 1% of honest time, which is the aim | No. A canyon rightly has 12%, a 20 s drive has up to 1.7% from starts and late reports, and flatland has 1.9% |
| A breach only for the judge's causes | No. A service that called everything `uncommitted` would pass |
| A fifth, of every cause in a replay and of all but faults' causes in a live log, with tight limits in the floors | **Chosen.** `check` is run on any traffic, and the floors on known seeds |

The record of a fault test has a bound of its own. The judge's doubts may take 1% of honest entries, and took none in 30 runs. After the last fault, half must have weight, and at least 95% had.

## What the floors showed

| cell | honest time with null trust | witnessed liars never flagged |
| --- | --- | --- |
| simulator | 0.28% | 0 of 352 |
| flatland | 1.87% | 27 of 243 |
| raycast | 0.16% | 32 of 233 |
| validation | 0.16% | 28 of 247 |
| mixed fleet, simulator | 0.49% | 14 of 160 |
| mixed fleet, raycast | 0.29% | 23 of 106 |

Flatland misses the aim, and nobody had looked: its honest vehicles are `blinded` for 1.6% of the time. Most liars that are never flagged hide a truck.
