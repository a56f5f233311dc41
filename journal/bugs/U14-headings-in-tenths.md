# U14: a heading over 360 is read as unknown without a word

Found by a tester of 0.4.0.

- **How it showed:** With headings in tenths of a degree, `replay` said nothing and `diagnose` found no fault.
- **Cause:** The reader took every number outside the circle for unknown, where the manual names only 3601.
- **Fix:** The first such heading gets a warning, and `diagnose` names a vehicle that often sends them.
- **Test:** `test_a_heading_in_tenths_of_a_degree_is_named` in tests/live/test_recording_values.py.
