# RV5: one vehicle's refusals let `check` pass a log that lacks another

Found by a tester of the fixes.

- **Promise:** `check` fails a log that doesn't account for the recording's reports.
- **How it showed:** a replay's log lacks one vehicle, and the pedestrian that only it sees. Another vehicle's clock is 5 s slow, so its reports were refused. `check --reports` passes.
- **How often:** every time.
- **Control:** without the slow vehicle it fails, as it should.
- **In 0.4.0:** yes, as U2a, whose fix this gets past.
- **Cause:** `CoverCheck::finish` in src/lab/check/cover_check.cpp compares the timely reports that no scene lists with all the log's refusals. Late and repeated reports are never among the former, so each of their refusals excuses some other report.
- **Fix:** refusals excuse nothing. A replay must list every report that is on the map, timely and within the rate.
- **Test:** `test_check_fails_a_log_that_lacks_a_vehicle_whatever_else_was_refused` in tests/live/test_check_verdicts.py.
