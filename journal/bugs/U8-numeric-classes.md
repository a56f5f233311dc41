# U8: classes given as numbers become `unknown` with no warning

Found by a tester of 0.4.0.

- **How it showed:** With ETSI's numbers for classes, the log had no pedestrian, and nothing was said.
- **Cause:** `Field::object_class` turned whatever was not text into an empty name, for which there is no warning.
- **Fix:** Whatever is not text is named in the same warning.
- **Test:** `test_a_class_that_is_none_gets_a_warning` in tests/live/test_recording_values.py.
