# U2c: `check` ignores the first-report rule

Found by a tester of 0.4.0.

- **How it showed:** A roadside sensor gave `station` in its first report only. `check` looked for a vehicle at its place, and called promise 3 broken.
- **Cause:** `Claims` took the station, group and thinning from each report.
- **Fix:** every reader passes its reports through `records::Senders`, which applies the rule.
- **Test:** `test_a_first_report_makes_a_roadside_sensor_for_good` in tests/live/test_check_verdicts.py.
