# VW3: two dates that are behind empty the archive

Found by a tester of fixes, after 0.6.0. It is a regression of a478ad1d, the fix of KH4.

**Promise.** `--max-days` drops only what is old by both the nodes' clocks and the keeper's (docs/console.md).

**How it showed.** With `--max-days 1`, the node's and the keeper's date are put 30 days back, and then 29. The scenes that were stored seconds before, under the right date, are dropped. With 30 and then 28, with one wrong date, or before that commit, they stay.

**Cause, from reading.** `is_misdated` takes a watch that has just come of age for proof that so much time has passed, and drops all earlier ones whose dates are still to come. A step forward by `--max-days`, or up to an hour more, looks the same.

**Fix.** That commit is undone, and KH4 is open again.

**Test.** `test_two_dates_that_are_behind_drop_nothing_recent` in tests/live/test_open_archive_dates.py.
