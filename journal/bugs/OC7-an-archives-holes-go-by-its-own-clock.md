# OC7: an archive with a wrong clock calls a time whole of which it has nothing

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** Any time for which the archive may lack something is a hole, and `show` then exits with 1 (docs/console.md). No promise depends on the time of day (docs/promises.md).

**How it showed.** The keeper's clock is 4 s ahead. It is stopped while a convoy drives on. `archive show` for the next second prints no scene and no hole, and exits with 0.

**Control.** With the right clock, it says that the archive does not run so far.

**Cause, from reading.** `keep_archive` and `HoleFinder` date watches and holes by the keeper's time of day, and blocks by the nodes'. Every hole is shifted so.
A clock that steps forward should also stretch one watch over an outage, and a step of over `--max-days` should empty the archive. Those two were not tried.

**Test.** `test_an_archive_with_a_wrong_clock_marks_the_time_that_it_lacks` in `tests/live/test_open_operators_acts.py`.
