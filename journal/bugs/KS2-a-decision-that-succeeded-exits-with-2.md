# KS2: a decision that succeeded exits with 2

A tester's lead, repeated by a developer.

**How it showed.** A flag is cleared, and the nodes of its vehicle's home then go down. The same `flags clear ID` finds its clearing on record, and yet exits with 2: "the vehicle's home or holder region did not answer".
So would the first command, if the home went down just after the order. `hold` and `confirm` share the code.

**Cause.** A decision about one flag is answered with the vehicle's dossier, and a failure to read that was taken for a failure of the command.

**Fix.** The command then prints the outcome, as it does for several flags, says on stderr why there is no dossier, and exits with 0.

**Test.** `test_a_clear_that_is_on_record_succeeds_though_the_dossier_cannot_be_read` in `tests/live/test_lost_dossiers.py`, seen to fail without the fix.
