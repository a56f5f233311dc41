# UP4: no event tells that a flag with only a row was cleared

Found by a tester of 0.8.0.

**Promise.** Each decision is sent as an event (docs/console.md).

**How it showed.** After a restore, a flag from after the backup has only its row. `flags list --follow` tells of the flag and of its confirmation, and never of its clearing, so a receiver takes it for a confirmed lie for good. If the backup has the flag, the clearing is told.

**Cause, from reading.** `Chronicle::note_flags` in `src/tools/events/chronicle.cpp`, which `events` uses too, reads decisions from the flags of the ledger. `join` and `take_rows` drop a closed flag that has no record. That it leaves `flags list` was known.

**Not fixed.**

**Test.** `test_the_clearing_of_a_flag_that_has_only_a_row_is_an_event` in `tests/live/test_open_flags_with_only_a_row.py`, expected to fail.
