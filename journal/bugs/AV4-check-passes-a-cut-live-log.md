# AV4: `check` passes a live log that lacks most of the recording

Found by a tester of the clients and connectors.

- **Promise:** "`check` fails a log that doesn't account for the recording's reports" (CHANGELOG.md), and a live log has a delivery for each report (docs/file-formats.md).
- **How it shows:** `drive` is ended with SIGTERM 5 s into a recording of 20 s. `check --reports` examines 26% of the reports, says "kept, but most reports could not be examined" and "Verdict: passed", and exits with 0.
  It also passes a live log with fresh deliveries and no scene at all. With the wrong `--city`, so that every report is off the map, it passes any log, and says "as far as shows without the reports", though it was given them.
- **Control:** a replay's log that ends at the same point fails with `object_missing`.
- **Cause:** `CoverCheck::finish` in src/lab/check/cover_check.cpp excuses all of a vehicle's unlisted reports if the log has any one delivery or listing of it. A report that is off the map is never counted.
- **To repeat:** play three standing vehicles for 20 s, end `drive` after 5 s, and check its log against the whole recording.

**Fix.** Deliveries account for a vehicle's reports only up to a second after the last of them. If over half of the timely reports were not examined, there is no verdict, and the status is 2.

**Test.** `CheckFiles.ALiveLogThatEndsBeforeItsRecordingIsNotPassed` and `ARecordingThatWasMostlyNotExaminedIsNotPassed`. Both failed before the fix.
