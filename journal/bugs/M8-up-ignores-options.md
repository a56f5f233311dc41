# M8: `up` ignored another model, map or size

Found by a tester of 0.4.0.

**How it showed.** It exited with 0 in silence, even for a file that is no model.

**Cause.** It never looked at the model, and compared nothing once anything but an enrolment had been published.

**Fix.** It compares all three. A difference is an error, unless that very setting has been changed since the founding. Then the
founding command still restarts the cluster, and says what it ignores.

**Test.** `tests/live/test_settings.py`.
