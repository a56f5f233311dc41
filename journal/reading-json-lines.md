# Reading and writing JSON Lines

`replay` should run the pilot at five times real time on eight cores: 200,000 reports of 6 KB a second in, and about
1.5 million objects out. Each microsecond spent on a report is a fifth of a core.

Figures are from `records_cost_bench` and, for the options not taken, a throwaway loop over the same pilot reports. The
shared 32-core AMD EPYC virtual machine was overloaded, and repeats differed by up to a half, so only the ratios hold.

| reading one report | us |
| --- | --- |
| nlohmann-json, parsing only | 190 |
| simdjson's DOM, with a search of the known keys for each field (fe00f84) | 20 |
| the same, with the search unrolled against constant keys (b6e7e2f) | 12 |
| simdjson's DOM, parsing only | 11 to 13 |
| simdjson On Demand, visiting the objects' values and storing nothing | 8.5 to 10 |

The wrong guess was that parsing would be all of the cost. A profile showed that matching keys took as long: some 400
fields a report, each compared through a call to `memcmp`. With the keys as constants and expected in the documented
order, matching nearly vanishes, and any other order or letter case still works through the slow path.

On Demand would save perhaps a fifth more. It was not taken, as it doesn't validate what it skips and can visit each
value only once, so defaults, letter case and messages that quote the bad value would each need their own code.

Writing an object's ten numbers with fmt's fixed precision took 1.4 us. Rounding to an integer and printing that takes
0.32 us for the whole object, 0.22 us of it the projection. Trust is the exception, and is written exactly: rounded,
0.49999 would read as not down-weighted.

## Keeping the cores busy

Regions advance in steps of 10 ms, and a step lasts as long as its busiest region, so that one now starts first. Most segments
publish in the same step, and one thread used to format them all (ad44d40). The pilot then keeps 7.6 of 8 cores busy. With 32 threads it
reached 3.8 times real time, where the hot intersection sets the pace.

More threads can be worse, since idle ones spin. Six runs each of 30 s of the town, on an idle 32-core machine:

| threads | seconds | user CPU, s |
| --- | --- | --- |
| 32 | 1.0-1.2 | 8.0-8.6 |
| 8 | 0.8-1.0 | 3.6-4.2 |
| 4 | 0.7-0.8 | 2.4-2.7 |
| 3, with all regions on one | 1.3-1.6 | 2.5-2.9 |

So a replay takes three threads and one for every four regions, up to 16 (50f1e35). I expected a region to run faster if it kept to
the thread that last had it. It made no difference, and was not kept.

## A scanner, and a crew

A quarter of a replay was still parsing, and its leading thread stood idle at each step's end.

| step | commit | why |
| --- | --- | --- |
| Write numbers with no branch on their digits | 953c98f | their lengths can't be predicted |
| Scan a report's objects by the text that repeats between them | 5517a04 | a recording's objects nearly all have the same keys in the same order, so the text from one value to the next is one comparison. Anything else goes to simdjson, and tests hold the two to the same answers |
| A crew in place of TBB | b9a56a3 | threads were deep in long parsing tasks when a step began. A step's parts now come first, and short chores fill the gaps |

The three were timed together, against b32936d, in turn and four times, on an otherwise idle 32-core EPYC. The logs were the same to
the byte in every run, on any number of cores.

| seconds | cores | b32936d | b9a56a3 | ratio of medians |
| --- | --- | --- | --- | --- |
| 10 s of the pilot | 8 | 3.56-4.47 | 2.92-3.43 | 0.85 |
| | 32 | 2.43-2.88 | 2.26-2.41 | 0.88 |
| 60 s of the town | 2 | 2.52-3.01 | 2.10-2.28 | 0.84 |
| | 32 | 1.77-2.38 | 1.56-2.00 | 0.88 |

On 32 cores the crew's sleeping and waking doubles the time in the kernel. **The aim of 2 s is missed.** Eight cores have 40 us for a
report, and after [the engine's third pass](cpu-per-report.md#the-third-pass) it takes about 58, which is 0.60 of `baseline`. Parsing and
writing are now a quarter of that together, so even free JSON would not quite reach it.

`calibrate` drove the same regions from one thread. On the crew (5752c8b), 5 s of the pilot took 1.9 to 2.1 s on four busy cores, against
8.0 to 8.3, and gave the same model. `check` still has one thread, and took 9 s of CPU on that recording and its log.
