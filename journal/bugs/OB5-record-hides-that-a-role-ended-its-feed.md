# OB5: `record` exits with 0 after a change of role has ended its feed

Found by a tester of the operator's tools. `archive keep` has the same trigger (TA4), and counts its losses elsewhere.

**Promise.** `record` exits with 1 if it may have lost any report (docs/console.md).

**How it showed.** A reviewer records, and is made a viewer after a second. The command runs to its end, has 74 of 280 reports, names no loss and exits with 0.

**Control.** With her role unchanged it has all 280. If she is revoked, it exits with 1.

**Cause.** The nodes break her links, and refuse her new subscription. `console::record` ignores that refusal. The nodes still answer her surveys, so `ReportLosses` doubts none, though no `FeedProgress` comes.

**Test.** `test_a_recording_that_a_change_of_role_cuts_short_says_so`, in `tests/live/test_open_operators_tools.py`.

**Fix.** `record` fails if its operator has lost the role, as in TA4.
