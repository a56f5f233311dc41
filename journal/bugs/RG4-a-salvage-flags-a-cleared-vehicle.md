# RG4: a salvage flags a vehicle again for the lie that was cleared

Found by a tester of the day's fixes to records, after another had suspected it from the code. It is a regression, from the salvage of L5.

**Promise.** `flags clear` "clears all its flags and gives it a newcomer's trust" (docs/runbook.md), and restarting a node never makes an answer wrong (docs/promises.md).

**How it showed.** On five nodes the power fails when only the leader's disk has a flag. The four others start, the vehicle is flagged again, and an operator clears it. It drives with full weight.
The old leader starts. The vehicle is down-weighted again, by a second `hider-1` that is held until an operator clears it too. It has not lied since the clear, and no disk was old.

**Control.** If the old leader returns before the clear, that takes both flags.

**Cause.** `region::absorb` spares a dossier's trust after a later decision, but merges any flag whose mark it does not know, even one that was raised before the last clear.

**Test.** `test_a_cleared_vehicle_is_not_flagged_again_when_the_last_member_returns`, in `tests/live/test_open_salvage.py`.

**Fix.** A dossier that has had a later decision, and has closed a flag since, takes nothing of the salvage. Had the write been there, the clear would have taken its flag too. The test is now a plain one, and `NorTheClearOfTheSameLieCaughtAgain` shows it in one region.
