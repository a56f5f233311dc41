# OH7: after a vouch, a clear lands on an earlier holder's old copy, and a confirmed flag is listed as cleared

Found by a tester of the operator's tools. It is what the fix of KO1 leaves out.

**Promise.** After a vouch, a vehicle's home clears no earlier flag until every region has answered it once, and a clear that exits with 0 clears all its flags (docs/runbook.md).

**How it showed.** On six nodes, a vehicle is flagged in r9. Two nodes go down, it drives to r1, and its flag is confirmed there. Three other nodes burn out, and the two return. The operator vouches for r9 and the home r0, and
clears the flag, which exits with 0 while r1 is still stuck. Once r1 is vouched for, `flags list` and the audit say cleared, and `dossier` has the flag in force and 0.2. Nothing leads an operator to it.
While the vehicle stays in r9 it has 0.9 there, which is OH5. Without the confirmation, the list and `dossier` disagree in the same way for as long.

**Control.** If r1 is vouched for with the others, the list and the dossier agree.

**Cause.** `Region::pass_to_holder` asks `awaits_holders` only when the dossier is resident at the home. A home that has gone back has an old pointer too, and passes the clear on by it at once. The earlier holder has gone back as well, and takes it.

**Test.** `test_no_clear_lands_on_an_earlier_holders_old_copy`, in `tests/live/test_open_unheard_holders.py`.

**Fix.** After a vouch, a home waits for every region before it passes a clear on, as it does for its own copy. After a plain restart its pointers are sound, and it does not wait.

**Cost.** After a vouch, while another region is down, no flag of that home's vehicles can be cleared, wherever the dossier is. The test is now a plain one.
