# V11: `drive` ignores a recording's group for a name that is enrolled

Found by a tester of 0.4.0.

- **How it showed:** After a run that named four vehicles with no group, a recording put them in one. Their pedestrian was verified, with no warning.
- **Cause:** `Garage::enrol` did not compare the enrolment on record with the recording's.
- **Fix:** `drive` refuses the lines that contradict an enrolment, and names the field. Giving the vehicle a certificate with the recording's group failed, since nodes go by the published enrolment. Changing that enrolment would let a recording alter a real vehicle's for good.
- **Test:** `test_drive_refuses_a_vehicle_that_is_enrolled_otherwise` in tests/live/test_recording_order.py.
