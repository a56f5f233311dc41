# YJ7: where sensors miss at random, every catch takes up to three times as long

Found by an independent tester, with `replay`.

**The promise.** A single-object liar is down-weighted within 3 s.

**How it showed.** Eight cars stand round a place in clear view. Each leaves each object out of a report by chance, with no memory, and has no ghosts.
Neither release accuses an honest one. The seconds to catch one liar, in 0.4.0 and then in this code:

| misses | phantom pedestrian | moved car | hidden truck |
| --- | --- | --- | --- |
| none | 2.6, 2.2 | 2.2, 2.2 | 2.2, 2.2 |
| 5% | 2.6, 4.8 | 2.2, 4.1 | 4.5, 8.1 |
| 10% | 2.6, 7.6 | 2.2, 6.7 | 4.5, over 12 |

**Cause, from reading.** `Scales::dim_stretch` now lengthens every limit with the square of the make's rate of slips. A miss of one report is a slip, though it says nothing of how long
ghosts or wrong places last.

**Fix.** Slips no longer lengthen any limit. That gives up their gain on research-grade makes, which [Evidence across runs](../evidence-across-runs.md) records.

**Test.** `test_a_phantom_among_sensors_that_miss_at_random` in `tests/live/test_open_judge_regressions.py`.
