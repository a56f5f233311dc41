# OC7: an archive with a wrong clock calls a time whole of which it has nothing

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** Any time for which the archive may lack something is a hole, and `show` then exits with 1 (docs/console.md). No promise depends on the time of day (docs/promises.md).

**How it showed.** The keeper's clock is 4 s ahead. It is stopped while a convoy drives on. `archive show` for the next second prints no scene and no hole, and exits with 0.

One start of the keeper with its date 30 days ahead also drops all that the archive had, though the nodes' clocks are right. Each showed in both of two runs.

**Control.** With the right clock, it says that the archive does not run so far.

**Cause.** `keep_archive` and `HoleFinder` date watches and holes by the keeper's time of day, and blocks by the nodes'. Every hole is shifted so.
A clock that steps forward should also stretch one watch over an outage, which was not tried. `Archive::add` drops what is old by that clock too.

**Fix.** A node tells its time of day with each count of reports. `NodesClock` runs on the keeper's monotonic clock, and moves as far as each survey's round trips prove it wrong, by the median of all nodes (OE1).
Watches, holes and ages all go by it. Nodes of 0.6.0 tell no time, so with them it stays where the keeper's own clock started it.

**Test.** `test_an_archive_with_a_wrong_clock_marks_the_time_that_it_lacks` and `test_one_start_with_a_wrong_date_empties_no_archive` in `tests/live/test_exports_and_samples.py`, and `tests/console/nodes_clock_test.cpp`.

What is left has an expected failure: tests/live/test_open_old_releases.py.
