# RV4: the reports of a quiet start are refused as late, whatever their `arrives`

Found by a tester of the fixes.

- **Promise:** `arrives` is when the service gets a report. Only a first or last line that is over a minute from the rest is moved.
- **How it showed:** three vehicles report once each, with `arrives`, and the rest of the recording begins 100 s later. `replay` refuses all three as late. Of five reports that one vehicle sends two minutes apart it refuses four, and `diagnose` says that its times are 240 s behind "the other vehicles'", though there are none.
- **How often:** every time.
- **Control:** a silence of 50 s.
- **In 0.4.0:** no.
- **Cause:** `Timeline::start` in src/common/records/timeline.cpp passes over every leading line that `is_behind`, and not only the first. It does so even where the line gives its arrival.
- **Fix:** [one rule for every recording](../recordings-out-of-order.md#one-rule). Only a single line that is over a minute from the rest is moved.
- **Test:** `test_replay_takes_the_reports_of_a_quiet_start_at_their_given_arrivals` in tests/live/test_recording_order.py.
