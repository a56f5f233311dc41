# OA3: revoking an erased vehicle put its name back

Found by a tester of 0.6.0.

**How it showed.** `restore --revoke-vehicle X --erase-vehicle X`, or `revoke --force` after `erase`, left the name on every node.

**Cause.** Names were taken out when a vehicle was erased, and any later act could note one.

**Fix.** Every publication takes them out just before it signs, and blanks them in the directory's `vehicles.jsonl`.

**Test.** `RevokingAnErasedVehiclePutsNoNameBack` in `tests/backup/restoring_test.cpp`.
