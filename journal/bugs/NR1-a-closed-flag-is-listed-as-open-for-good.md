# NR1: a flag whose clearing was lost is listed as open for good

Found by a tester of the fixes to records. It is the reverse of [KO2](KO2-an-open-flag-that-no-list-has.md), and the fix of [GR2](GR2-a-reused-flag-id-erases-a-confirmed-flag.md) took away the only way out of it.

**Promise.** `flags list --open` lists the flags that are in force, and an operator can clear any of them by its id (docs/runbook.md).

**How it showed.** `bus14-1` is raised and confirmed in r0, and cleared while the vehicle is in r4. The vehicle drives back to r0, and r4's disks are then restored from a backup. The dossier lost nothing, and has 0.9 and no flag.
But the list says confirmed, and no command changes that. `flags clear bus14-1` exits with 2, "the vehicle has no open flag". `vouch` and `dossier --restore` find nothing to do.
Once the vehicle has a second flag, clearing both says "not cleared: it was not open" for the first. It showed in 2 runs of 2. Trust is right throughout.

At 80c963bf the first clear is refused too, but clearing the vehicle's next flag closed both. GR2's journal names the listing as a cost, and not that the flag can never be closed. The README has neither.

**Control.** With r4 restarted from its own disks, the flag is listed as cleared.

**Cause.** The list's state comes from events alone, and `trust::clear` in `trust/decisions.cpp` makes an event only for flags that the dossier has open. A clear that names a flag which the dossier knows to be closed could be recorded
for that flag, without changing the dossier's trust.

**To repeat.** Found twelve nodes on twelve regions. Have a vehicle flagged in its home r0, and copy the `data` of r4's five nodes while they are paused. Play the vehicle in r4, clear the flag, and play it in r0 again.
Restore the copies, list the flags, and try to clear the one that is open.

**Fix.** A clear's order names the chosen flags that the list has open and the dossier has closed, provided that every region has answered. The holder checks that it has closed each, and puts them in the clearing's event.
If the vehicle has no open flag and is not behind, its trust and evidence stay as they are. Like any clear, it is refused while the vehicle has an open flag that it may not take.

Closing such a flag in the list unasked was not built. The list would have to read a dossier for each open flag, and the audit would name nobody for the closing.

**Cost.** An order's packed layout gained a list, and no release has used that layout. The flag is listed as open until an operator clears it again, and then as cleared even if it had been worked off.

**Tests.** The two `AFlagWhoseClosingWasLost…` in `tests/console/clearance_test.cpp`, both seen to fail without the fix.
