# U15: `diagnose` misses a vehicle that calls everything `unknown`

Found by a tester of 0.4.0.

- **How it showed:** Three of 30 vehicles named the field `type`, and no fault was found.
- **Cause:** Whether the sensor works was judged only on the classes that it lists, and no look is for `unknown`.
- **Fix:** A vehicle that lists only unknown objects is judged on all classes.
- **Test:** `test_a_vehicle_that_gives_everything_one_class_is_named` in tests/live/test_diagnose.py.
