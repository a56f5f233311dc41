# U2a: `check` passes a log that lacks most vehicles

Found by a tester of 0.4.0.

- **How it showed:** A log had 3 of the 40 vehicles of `--reports`, and counted no refusal. The verdict was "kept".
- **Cause:** `CoverCheck` took a vehicle that no scene lists for refused, and never compared that with the log's refusals.
- **Fix:** It counts the reports that no scene lists. More than a replay's refusals, or a vehicle that a live log knows nothing of, is `object_missing`. The verdict gives the share of the reports examined.
- **Test:** `test_a_log_that_lacks_most_vehicles_fails` in tests/live/test_check_verdicts.py.
