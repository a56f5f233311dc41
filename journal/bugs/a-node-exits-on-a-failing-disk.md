# A node that started on a failing disk exited with 2

**Cause.** It syncs its key and cluster file as it starts, and took a failure there for a fatal one. A node whose disk fails a moment later stays up, relays, and shows as `out`.

**Fix.** It logs the failure and goes on, and syncs those files again once the disk works.

**Test.** `tests/live/test_failing_disk.py`.
