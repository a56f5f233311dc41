# V11: `drive` ignores a recording's group for a name that is enrolled

Found by a tester of 0.4.0.

- **How it showed:** After a run that named four vehicles with no group, a recording put them in one. Their pedestrian was verified, with no warning.
- **Cause:** `Garage::enrol` did not compare the enrolment on record with the recording's.
- Fix: none yet.
- **Test:** `test_drive_keeps_a_recordings_group_or_says_that_it_cannot` in tests/live/test_recording_order.py.
