# TA10: an archive in a read-only folder can't be read

Found in 0.6.0 by a tester of the operator's tools.

**How it showed.** `archive show` exited with 2.

**Cause.** The file stayed in SQLite's WAL mode, whose readers make side files.

**Fix.** `archive keep` leaves that mode as it ends. A file whose keeper crashed, or was 0.6.0, is still in that mode.
A reader that can't make side files opens it without them, and holds a lock meanwhile, so no keeper can start.

**Test.** `test_a_finished_archive_needs_no_side_file_and_a_stalled_reader_holds_no_lock` and `test_an_unfinished_archive_is_read_where_nothing_can_be_written` in `tests/live/test_archive.py`.
