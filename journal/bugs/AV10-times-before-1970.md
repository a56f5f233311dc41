# AV10: `replay` counts reports with negative times as late, and exits with 0

Found as a lead by a tester of the clients and connectors.

**How it showed.** A recording whose times run from -100 s gave a log with no scene, "7190 refused as late" and the status 0. One from -3 s lost its first 3 s.

**Cause.** The reader took any time within 10^11 s of 1970, and the service takes none before it.

**Fix.** The reader refuses such a line and names the cause, so a recording that is mostly such lines fails.

**Test.** `test_reports_that_arrive_before_1970_are_named_and_not_counted_as_late` in `tests/live/test_recording_values.py`, which failed before the fix.
