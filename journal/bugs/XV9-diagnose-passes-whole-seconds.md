# XV9: `diagnose` passes dates in whole seconds

Seen by an independent tester.

- **How it showed:** a vehicle that reports ten times a second cuts its dates to whole seconds, in a recording with no `arrives`. `diagnose` finds no fault.
- **Cause:** it passed over reports that follow within 20 ms, and so saw a sound sender of one report a second.
- **Fix:** the clock check names a sender if a third of its reports repeat a date that is a whole second.
- **Test:** `test_dates_in_whole_seconds_are_named` in tests/live/test_diagnose.py.
