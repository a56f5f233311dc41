# J3: a flag is worked off in 54 s by swinging the reports' dates

Found by a tester of 0.4.0.

**How it showed.** A flagged liar sent true reports at 48 Hz, dated 2 s ahead and 0.45 s back by turns. Its flag was worked off after 54 s, not ten minutes.

**Cause.** The time that a report stood for was the difference of two dates. A step back counted as zero, so each step forward counted again.
J22 and J38 are the same mistake.

**Fix.** `JudgeClock` counts time by the node's clock. Dates only place a report within a band of 200 ms behind that clock, so over any number of reports
they gain or lose at most 200 ms. The dossier stores how far counting has come, as a time of day, for the next leader or holder. Where either node's time
of day is unconfirmed, the longer of the absence by the nodes and by the dates counts.

How far objects have moved is now a figure of its own, taken from the instants that the two reports prove to describe. Before, swinging dates also carried a
pair away from a moving truck, and its hider was never caught.

**Options weighed on paper, and not built.** Arrival times alone would add a jittery radio's delays to honest runs, and take each bunch of reports for a flood.
A high-water mark of dates would let a liar slow its clock by 0.5 s, which puts a phantom's catch past 3 s.

**Cost.** A dossier is 3 to 11 bytes longer.

**Tests.** `test_swinging_dates_work_no_flag_off` and `test_false_dates_put_no_catch_off` in `tests/live/test_false_dates.py`.
