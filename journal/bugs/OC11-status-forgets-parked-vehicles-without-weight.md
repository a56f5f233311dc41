# OC11: `status` names a vehicle that has lost its record for only ten seconds

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** When records were lost, `status` names the vehicles that have no weight (docs/runbook.md).

**How it showed.** On ten nodes, the disks of a confirmed liar's home are put back from copies. Another region has the flag on record, and the alarm comes up. `status` names the liar, and ten seconds later names nobody, though its dossier is still behind. It showed in each of three runs.
So the runbook's review misses every parked vehicle, which has no weight when it next drives.

**Control.** Just after a question has woken the dossier, it is named.

**Cause, from reading.** `Host::rollbacks` looks only at the dossiers in memory, and one that is behind is parked like any other.

**Test.** `test_status_names_a_parked_vehicle_that_has_no_weight` in `tests/live/test_open_after_a_loss.py`.
