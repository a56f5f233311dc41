# OJ2: a flag that was raised after a vouch can't be cleared while any region is stuck

Found by a tester of the fixes. It comes from the fix of [OH7](OH7-a-clear-lands-on-an-earlier-holders-copy.md), and the program before that passes. OH7's cost names it, but the runbook does not.

**Promise.** After a vouch, "a vehicle's home clears no earlier flag until every region has answered it once" (docs/runbook.md).

**How it showed.** The operator vouches for eleven regions of twelve. A vehicle that has never reported before is then flagged outside its home. `flags clear` exits with 2, since the twelfth region "may have a later copy of its dossier".

**Control.** If the twelfth is vouched for too, the flag is cleared.

**Cause.** `CrossCheck::were_raised_meanwhile` knows only the flags that the home raised itself. The home now also holds back the clears that it used to pass on.

**Test.** `test_a_flag_from_after_the_vouch_can_be_cleared_while_another_region_is_stuck`, in `tests/live/test_open_repairs_of_repairs.py`.

**Open.** The fix of OH7 stays, since a refused clear is safer than one that the audit has and the dossier lacks. The runbook now gives the cost. The home would have to learn from the holder which flags that has raised since, which is untried.
