# U3: `diagnose` finds no fault after it has dropped every report

Found by a tester of 0.4.0.

- **How it showed:** The first line was at 0, 0, from a vehicle with no fix. Swapped axes in another went unnamed, with status 0.
- **Cause:** `Diagnosis` laid its one plane at the first report, and dropped whatever was beyond its reach.
- **Fix:** A report that no plane reaches gets a new one, so none is dropped. With no fault, and nothing checked in most vehicles, it exits with 2.
- **Test:** `test_a_first_report_without_a_fix_hides_no_fault` in tests/live/test_diagnose.py.
