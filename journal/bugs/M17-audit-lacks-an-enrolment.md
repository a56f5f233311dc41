# M17: an enrolment made while no node answered never reached the audit

Found by a tester of 0.4.0.

**How it showed.** The key worked and the next publication listed the vehicle, but the audit had no row for it.

**Cause.** The act was noted in a draft that was dropped.

**Fix.** The acts wait in `vehicles.acts`, with their time and operator, and begin the next publication's history.

**Test.** `tests/live/test_second_operator.py`.
