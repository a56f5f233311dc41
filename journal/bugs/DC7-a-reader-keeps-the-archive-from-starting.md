# DC7: a waiting reader keeps the archive from starting

Found by a tester of the fixes of TA9 and TA10. It is a regression.

**Promise.** `archive keep` stores every report until Ctrl-C (docs/console.md).

**How it showed.** `archive show --reports` of a finished archive waited for a named pipe's reader. `archive keep` of that file kept nothing, and exited with 2 after 10 s: "database is locked".

**Control.** With a plain file for the pipe, it starts.

**Cause.** A finished archive is no longer in WAL mode, and going back to that needs the file alone. `show` holds its first transaction while it writes `--city` and opens its outputs.
Any other long reader of the SQLite file would do the same.

**Test.** `test_a_waiting_reader_does_not_stop_the_keeper_from_starting` in `tests/live/test_odd_records.py`.

**Fix.** `show` ends its transaction before it opens any output. Another program that reads a finished archive for over 10 s still makes `keep` exit with that error.
