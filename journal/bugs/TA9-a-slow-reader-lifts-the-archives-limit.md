# TA9: a slow reader lifts the archive's limit

Found in 0.6.0 by a tester of the operator's tools.

**How it showed.** While `archive show` waited for its reader, the files grew past `--max-size`.

**Cause.** Its one transaction kept SQLite from reusing its log.

**Fix.** It reads 20 s and their holes in a transaction, and ends that before it writes. What is dropped meanwhile is a hole.

**Test.** `test_a_finished_archive_needs_no_side_file_and_a_stalled_reader_holds_no_lock` in `tests/live/test_archive.py`.
