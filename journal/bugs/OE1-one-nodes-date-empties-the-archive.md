# OE1: one node's wrong date empties the archive

Found by t3c, a tester of the fix of OC7. It was a regression: the program from before that fix passes.

**Promise.** The archive drops only what is past `--max-size` or `--max-days`, and no promise depends on the time of day.

**How it showed.** Every node was killed while `archive keep` ran. The first to start again had a date 30 days ahead, and was alone for 14 s. All that the archive had kept was deleted.

**Cause, from reading.** `NodesClock::end_survey` takes the median of the nodes that answer, or of the busy ones, though that may be one node. `Archive::add` drops by that time. A date that is an hour behind makes the archive say that it began an hour earlier.

**Fix.** Only a majority of the cluster's nodes moves the archive's time, and nothing is dropped until it is old by the keeper's own clock too. So a keeper whose date is behind keeps more than `--max-days`.

**Test.** `test_one_node_with_a_wrong_date_empties_no_archive` in tests/live/test_operators_repairs.py.

## Most nodes' dates behind

What was archived then had an old date, and went as soon as the nodes were corrected. A full archive also dropped it first, though it was the newest.
Each watch now notes when it was stored by the keeper's clock, and must be old by both. A full archive drops in the order of storing.

**Cost.** What is stored while the keeper's date is ahead stays that much longer.

**Tests.** `AnArchive.KeepsWhatTheNodesDatedAMonthBackUntilItIsOldByItsOwnClock` and `DropsWhatItStoredFirstWhenItIsFullWhateverTheDates`.

Each was seen to fail with its part undone: the first with no test of the keeper's date, and the second with a full archive dropping by date.
