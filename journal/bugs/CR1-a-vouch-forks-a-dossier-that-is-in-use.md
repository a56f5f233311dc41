# CR1: a vouch forks the dossier of a flagged vehicle that is still driving, and decisions go to the copy

Found by a tester of the fixes to records. It comes from the fix of [AO1](AO1-a-confirmed-flag-outlives-its-dossier.md).

**Promise.** "A dossier is never forked." A clear ends a flag, and a confirmed flag is never worked off.

**How it showed.** Two flagged vehicles drive on in r0, which loses nothing. Their home, r8, loses its disks and is vouched for. `dossier` then names r8 as their holder, and their flags are listed as held.
`flags clear` exits with 0, the list says cleared, and `dossier` shows 0.9 and no flag. The scenes go on giving 0.2 and one flag. They still do after the vehicles have parked and driven again,
while `flags list --open` says "No flags". `flags confirm` exits with 0 in the same way, and does not reach the dossier that is in use.
Ten minutes later that one worked the flag off: both vehicles had 0.9 and no flag, while the list said confirmed. They kept that after parking, which dropped the confirmed copy's flag.

**Control.** If the home's nodes restart with their disks, the clear takes effect. **Before the fix** the commands exit with 2, "there is no such flag", so nothing false is confirmed.

**Cause.** A holder tells the home only once (`Holding::noted`), so a home that was rolled back never learns of a dossier that stays where it is. It answers an inquiry with "no dossier", without asking any region.
`put_back_lost_flags` takes that for a loss, and `brings_flag` makes a second dossier in `Region::pass_to_holder`. Every later order stops at that one. When the two meet, the higher hop wins, and has not had the clear.

**The same without `brings_flag`.** If the home is vouched from a backup that has the dossier parked, any inquiry wakes that copy. The clear then exits with 0, and the scenes keep 0.2. That showed before the fix too, and not with a current disk.

**To repeat.** Found ten nodes on ten regions. Play a hider whose home shares one node with r0, and keep it reporting in r0. Kill the home's five nodes, wipe their `data`, start them, and run `vouch --all-stuck` twice.
Clear the flag, and read the scenes.

**Fix.** A holder names its flagged dossiers to their homes every 2 s, as homes do to holders. A home that has forgotten one, or has an older copy, points to the holder again. `vouch` waits 3 s for that before it asks for any dossier.

**Test.** `LearnsAgainOfAFlaggedDossierThatStaysWhereItIs` in `tests/custody/custody_test.cpp`.
