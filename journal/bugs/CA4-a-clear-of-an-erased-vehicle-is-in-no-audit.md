# CA4: a clear of an erased vehicle is in no audit

Found in 0.6.0 by a tester of the console.

**How it showed.** A flag was open in the console while its vehicle was erased. Clear gave it a trust of 0.9, and the audit had no row for that.

**Cause.** The holder took the order, and every list leaves out the events of an erased vehicle.

**Fix.** The holder refuses decisions about an erased vehicle. Once it has a key again they are taken, and listed. Keeping the event would have kept a reason, which may name the vehicle.

**Test.** `test_an_erased_vehicles_flag_is_cleared_only_once_the_audit_can_show_that` in `tests/live/test_refused_decisions.py`.
