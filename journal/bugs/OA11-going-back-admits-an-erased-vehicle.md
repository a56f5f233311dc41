# OA11: going back to 0.5.0 admitted an erased vehicle

Found by a tester of 0.6.0.

**How it showed.** The steps repeat each revocation in the audit. An erased vehicle is there only by its id, so `revoke --force` shut out a name that nobody has.

**Cause.** The steps were written before `erase` was.

**Fix.** They have a step for erasures, with a command that gives a name's id. No change of the program can do it: 0.5.0 revokes only by name, and the cluster must not keep that.

**Test.** `test_the_steps_for_going_back_keep_an_erased_vehicle_out` in `tests/live/test_after_a_restore.py`. It runs the manual's own command.
