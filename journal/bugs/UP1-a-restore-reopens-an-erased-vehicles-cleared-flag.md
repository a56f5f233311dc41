# UP1: a restore reopens an erased vehicle's cleared flag

Found by a tester of 0.8.0.

**Promise.** Flags and decisions since the backup come back from the administrators' directories, and a flag that has been closed is not held first (docs/backup.md).

**How it showed.** A backup has an open flag. An operator clears it, and later erases the vehicle. After a `restore` in the same directory and a `rekey`, the flag is open again, as `held: an operator said so`, and the vehicle has no weight until it is cleared once more. With `revoke` in place of `erase`, it stays closed. A random series of decisions, backups, restores, vouches and erasures met it in both of its runs.

**Cause.** `first_records` in `src/tools/backup/restoring.cpp` strips an erased vehicle's dossier before any row is merged. `region::strip` holds its open flags as an operator would, and such a hold beats a clear that did not see it. By reading, the same befalls a flag that was worked off.

**Fix.** The dossier takes in the vehicle's row first, so only flags that are still open are held.

**Test.** `test_a_restore_reopens_no_cleared_flag_of_an_erased_vehicle` in `tests/live/test_open_restores_and_lists.py`, which fails without the fix.

**Cost.** None.

**Left.** A closing that only another administrator's directory knows comes after the hold, so that flag must be cleared again.
