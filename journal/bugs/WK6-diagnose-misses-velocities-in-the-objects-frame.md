# WK6: `diagnose` misses velocities in each object's own frame

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A car gives each object's speed as `v_east`, and 0 as `v_north`. `replay` flags it, and holds the flag. `diagnose` finds no fault, or on a street that runs another way blames its headings, which are right.

**Cause.** Not traced.

**Fix.** It is not fixed.

**Test.** `test_diagnose_names_velocities_that_are_in_each_objects_own_frame` in tests/live/test_open_misread_fields.py, which is expected to fail.
