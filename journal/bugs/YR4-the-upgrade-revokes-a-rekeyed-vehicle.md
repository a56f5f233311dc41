# YR4: the upgrade revokes a rekeyed vehicle, if the directory was once restored from a backup

Found by an independent tester. It comes from the fix of [XO5](XO5-an-old-revocation-is-not-shown.md).

**Promise.** After `rekey` the new key works, and in an upgrade "vehicles need no change".

**How it showed.** Under 0.3.0 a vehicle is rekeyed, and the operator's `vehicles.jsonl` is later put back from a backup of before that. The new key works on, and still does on nodes of 0.5.0.
The upgrade's `publish` exits with 0, and from then on the vehicle gets no scenes, though nobody revoked it. It showed in every run, from 0.1.0 and 0.2.0 too.

**Control.** Without the restore it is served on. So it is if the same steps upgrade to **0.4.0**.

**Cause.** `Publication::list_vehicles` takes the directory's key number for the vehicle's latest. If that key is among `revoked_keys`, it notes in `sole_keys` that the vehicle has no key, which shuts out every later one too.
Those releases did not list vehicles in the cluster file, so nothing corrects the directory. The fix was meant to change only what `dossier` shows.

**Fix.** The publication lists such vehicles apart, and only `dossier` reads that list. With a restored directory it then shows the vehicle as revoked, as `enrol` does, until the next `rekey`.

**Test.** `test_the_upgrade_revokes_no_key_that_worked` in `tests/live/test_old_libraries.py`. It needs 0.3.0 in `HARBORLINE_RELEASED`.
