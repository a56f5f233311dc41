# CR2: a vouch revives a cleared flag while the region that has its clearing is silent

Found by a tester of the fixes to records. It comes from the fix of [AO1](AO1-a-confirmed-flag-outlives-its-dossier.md).

**Promise.** A flag that an operator has cleared has ended, and the list agrees with the dossier.

**How it showed.** A flag is raised in r8 and cleared in r4. The vehicle's home loses its disks, and three of r4's nodes are out of power during the vouch. They return with their disks.
The dossier now has a held flag and 0.2, while the list says cleared and `flags list --open` says "No flags". The audit has a hold after the clearance. It showed in 2 runs of 2. A second `flags clear` by its id mends it.

**Control.** If r4 stays up, the flag stays cleared.

**Cause.** `with_lost_flags` acts on a ledger that has silent regions, and their clearances are missing from it. The ledger later ignores a hold that follows a clear, so nothing shows the flag.
By the code, `dossier --restore` and `flags clear` do the same just before they refuse, since `require_all_lost_flags` comes second.

**To repeat.** Found twelve nodes on twelve regions. Have a vehicle flagged in one region, play it in a second, clear the flag, and let it park. Wipe its home's five disks, and vouch once. Kill three of the second region's nodes,
vouch for the home again, start them, and compare `dossier` with `flags list`.

**Fix.** No flag is put back from a ledger that lacks a region. `vouch` says so, and the other commands refuse.

**Test.** `NoneIsPutBackWhileARegionThatMayHaveItsClearingIsSilent` in `tests/console/lost_flags_test.cpp`.
It was seen to fail with the fix taken out.
