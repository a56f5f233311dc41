# OC10: erasing a vehicle whose record was lost stops every backup

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** A backup is refused only until `dossier --restore` (docs/backup.md).

**How it showed.** On ten nodes, the disks of a confirmed liar's home are put back from copies. Another region has the flag on record, and the alarm comes up. After `vouch --all-stuck`, the liar is erased.
`backup` exits with 2 and says to run `dossier --restore`, which is refused for an erased vehicle. The only way out that was found is to `rekey` it, which needs the erased name. It showed in each of four runs.

**Control.** With `revoke` in place of `erase`, both commands work.

**Cause.** The fixes of KA5 and CA4 meet. `strip` keeps `behind`, `losses_in` counts erased vehicles, and `Region::carry_out` refuses every order about one.

**Fix.** `backup` does not wait for an erased vehicle, and `status` does not name one. Nothing is lost by that: the backup has the dossier that is behind, and the outcomes of its flags (OC9).

**Test.** `test_an_erased_vehicle_stops_no_backup` in `tests/live/test_after_a_loss.py`.
