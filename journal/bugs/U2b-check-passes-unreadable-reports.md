# U2b: `check` passes when no line of `--reports` can be read

Found by a tester of 0.4.0.

- **How it showed:** The times were in milliseconds, and the log had lost every pedestrian. `check` exited with 0.
- **Cause:** The count of broken lines was never looked at.
- **Fix:** It exits with 2 unless most lines are reports.
- **Test:** `test_a_recording_with_no_readable_line_is_an_error` in tests/live/test_check_verdicts.py.
