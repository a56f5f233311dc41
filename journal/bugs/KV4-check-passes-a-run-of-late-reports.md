# KV4: `check` passes a run of which it examined nothing, if the reports were late

Found by a tester of the clients and connectors. It is what is left of [AV4](AV4-check-passes-a-cut-live-log.md).

- **Promise:** `check` exits with 2 if it "could not read or examine most of the recording" (docs/check.md).
- **How it shows:** every report arrives 0.6 s after its date, as when the logger's clock is out. `replay` and `drive` have all 1,250 refused, and the log has no scene.
  `check --reports` says "reports examined 0.00% (0 of 1250)" and "Verdict: passed", and exits with 0. With `arrives` rounded up to whole seconds it examines 1 report of 13,994, says that promise 3 was kept, and exits with 0.
- **Control:** with a delay of 50 ms, the log has scenes and the reports are examined.
- **Cause:** `Accuracy::examined_too_little` in src/lab/check/summary.h compares with the timely reports, and not with the recording. Reports that are late or under 30 ms apart are not counted, and zero is not under half of zero.
- **To repeat:** give each line of a recording an `arrives` of `t` + 0.6, replay it, and check the log with `--reports`.

**Fix.** There is no verdict, and the status is 2, unless at least half of all the recording's reports were examined.

**Cost.** A recording of mostly late reports, or of senders at over 33 Hz, can no longer pass with `--reports`. Summaries lose a field, and have a new version.

**Test.** `UnexaminedFiles.ARecordingWhoseReportsWereAllLateIsNotPassed`, which failed before the fix.
