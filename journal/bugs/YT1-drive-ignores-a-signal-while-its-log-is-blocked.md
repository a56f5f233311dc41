# YT1: `drive` ignores Ctrl-C and SIGTERM while nobody reads its log

Found by an independent tester. It came with the fix of XV12, and 0.4.0 does not have it.

- **The promise:** at SIGINT or SIGTERM, `drive` ends by that signal. None of the five promises is broken.
- **How it shows:** `drive --out -` writes into a pipe whose reader has stalled, such as a pager. After SIGTERM it stays, so `timeout` or a script that waits for it hangs.
  By the code, a second signal of the same kind ends it. With a log that is being read, or with 0.4.0, the first does.
- **Cause:** the handler only notes the signal. The thread that acts on it also writes the log, and is blocked in that write or on its lock. `FeedLog::die_of` takes the same lock and flushes, with no time limit.
- **Fix:** the handler also sets an alarm, which ends the process by the same signal a second later.
- **Test:** `test_sigterm_ends_a_drive_whose_log_is_not_being_read` in tests/live/test_drive_status.py.
