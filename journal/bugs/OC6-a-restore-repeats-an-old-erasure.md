# OC6: a restore destroys evidence and decisions from after an erasure

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** A backup has every flag, piece of evidence and decision (docs/backup.md). No promise depends on the time of day (docs/promises.md). It is a variant of SD1.

**How it showed.** A vehicle is erased from a machine whose clock is an hour ahead, and rekeyed. It then hides a truck, and its flag is confirmed. A backup is taken and restored.
The flag's record is gone, with its witnesses. The dossier keeps the flag. It showed in both of two runs.

**Control.** With the right clock, the record and the confirmation stay.

**Cause.** A backup lacks `kErasedKey`, so the restored regions carry out every erasure in the history again. `erasures_in` bounds a rekeyed vehicle's by the act's time, which is the operator's.

**Fix.** The restore marks as done each erasure whose vehicle the backup's own cluster file has admitted again, so no clock is asked. A backup during which such a vehicle is admitted reads the regions again.

**Left.** The mark is inferred, since a backup does not have the regions' own. If `erase` has not finished, the vehicle is rekeyed, and a backup reads a region in the seconds before its leader erases by itself, a restore keeps those records. This is from reading.

**Test.** `test_a_restore_keeps_the_evidence_from_after_an_erasure` in `tests/live/test_acts_after_a_restore.py`.

## The rest of it

A leader gives a backup no page while it has yet to finish the erasure of a vehicle that has a key again, and the backup first waits for the nodes to have its cluster file. So the inferred mark is true.

**Test.** `test_a_backup_waits_for_the_erasure_of_a_vehicle_that_has_a_key_again` in `tests/live/test_whole_erasures.py`.
