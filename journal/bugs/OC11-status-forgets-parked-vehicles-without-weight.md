# OC11: `status` names a vehicle that has lost its record for only ten seconds

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** When records were lost, `status` names the vehicles that have no weight (docs/runbook.md).

**How it showed.** On ten nodes, the disks of a confirmed liar's home are put back from copies. Another region has the flag on record, and the alarm comes up. `status` names the liar, and ten seconds later names nobody, though its dossier is still behind. It showed in each of three runs.
So the runbook's review misses every parked vehicle, which has no weight when it next drives.

**Control.** Just after a question has woken the dossier, it is named.

**Cause.** `Host::rollbacks` looks only at the dossiers in memory, and one that is behind is parked like any other.

**Fix.** A dossier that is behind is not parked, unless its vehicle is erased. A cross-check wakes one that 0.6.0 or a restore has parked, if it has a flag on record.

**Cost.** Its region does not sleep until the dossier is restored. One that is erased and rekeyed is named only once it drives or is asked for.

**Test.** `test_status_names_a_parked_vehicle_that_has_no_weight` in `tests/live/test_after_a_loss.py`.
