# KS4: a flag shows its group as a hash once no vehicle is in that group

A tester's lead, repeated by a developer.

**How it showed.** The only vehicle of the group `east` is flagged, and then rekeyed into `west`. `flags show` gives the group as `6e98fa4879eff218`. With a second vehicle left in `east`, it gives the name.

**Cause.** A certificate, and so a flag, has only the hash of a group. `EnrolledNames` looks for the name among today's enrolments.

**Fix.** The history in the cluster file describes every enrolment and rekeying, so a hash that no enrolment explains is looked for there. Nothing new is stored. Showing the vehicle's present group would blame a group that it was not in.

**Test.** `test_a_flag_names_a_group_that_has_no_vehicles_left` in `tests/live/test_open_records.py`, with its control.
