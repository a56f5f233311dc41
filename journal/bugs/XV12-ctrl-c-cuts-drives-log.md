# XV12: Ctrl-C leaves `drive`'s log ending in half a line

Seen by an independent tester.

- **How it showed:** `check` then refused the whole log, with status 2.
- **Cause:** the signal ended the process with part of a line in its buffer.
- **Fix:** at SIGINT or SIGTERM, `drive` writes out what it has, and then ends by that signal.
- **Test:** `test_a_drive_that_is_stopped_leaves_a_log_that_check_can_read` in tests/live/test_drive_status.py.
