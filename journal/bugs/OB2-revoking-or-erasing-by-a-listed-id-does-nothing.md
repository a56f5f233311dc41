# OB2: revoking or erasing a vehicle by its listed id does nothing, and exits with 0

Found by a tester of the operator's tools.

**Promise.** `revoke --force` shuts out a vehicle that is not on record (its help), and a restore erases a vehicle again if it has `--erase-vehicle` (docs/privacy.md).

**How it showed.** The tools show a vehicle whose name they lack as 16 hexadecimal digits, and `dossier` and `flags` accept those. The `audit` has nothing else of an erased vehicle. After a restore with only the authority's key, that id was given to
`--erase-vehicle`, to `revoke --vehicle ID --force` and to `erase`. Each exited with 0, and the last said "No node has the name or the places". The vehicle's key was still served, and its flag was listed under its name.
A liar that was enrolled after the backup is also listed only by such an id.

**Control.** With the name in place of the id, it is shut out and erased.

**Cause.** `revoke_vehicle` (`admin/enrolment.cpp`) and `erase_name` (`admin/erasure.cpp`) hash whatever they are given as a name. Only `Desk::vehicle_named` reads an id. `--erase-vehicle` does not warn of a name that is not on record, as `--revoke-vehicle` does.

**Fix.** Both commands, and `restore`, take an id wherever no enrolled vehicle has that text as its name. If neither reading is enrolled, both are shut out. `--erase-vehicle` warns of a stranger too.

**Test.** `test_an_erasure_that_is_repeated_from_the_audit_holds`, in `tests/live/test_open_operators_tools.py`.
