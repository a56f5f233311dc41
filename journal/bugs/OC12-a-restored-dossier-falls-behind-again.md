# OC12: `dossier --restore` is undone when the vehicle drives

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** `dossier --restore` gives a vehicle its trust again after records were lost (docs/runbook.md).

**How it showed.** On ten nodes, the disks of a confirmed liar's home are put back from copies. Another region has the flag on record, and the alarm comes up. The runbook's `vouch --all-stuck` and `dossier --restore` exit with 0.
When the vehicle drives where it was flagged, its trust is `null`, and a second region raises the alarm. A second `--restore` mends it. It showed in each of five runs.

**Control.** If it drove there before the `--restore`, one is enough.

**Cause.** The restored dossier's version is 3, and that region's `StampBook` remembers a higher one. It keeps a flagged stamp for ten minutes, so this should show only within those.

**Fix.** Restoring skips the version to the Unix second, within its incarnation's band, as it does the flags' serials. A version rises only when the shown trust moves by a tenth or a flag changes,
so the lost copy's is lower. If it ever is not, the vehicle has no weight until a second `--restore`.

**Test.** `test_a_vehicle_that_is_restored_while_parked_has_a_trust_when_it_drives` in `tests/live/test_after_a_loss.py`.
