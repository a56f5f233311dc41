# OF5: every restart of the cluster takes a restored vehicle's weight again, and raises the alarm

Found by a tester of the operator's tools. 0.6.0 has it too.

**Promise.** `dossier --restore` gives a vehicle its weight again after records were lost (docs/runbook.md). Restarting a node never makes an answer wrong (docs/promises.md).

**How it showed.** On ten nodes, a vehicle is flagged, parks, and is cleared. Later the region that holds its dossier loses it. The runbook's `vouch` and `dossier --restore` give it weight again.
After a plain `down` and `up` its trust is `null`, `status` says that a later record of it was lost, and `backup` refuses. Nothing was lost. Another `--restore` mends it until the next restart, three times out of three.
A `restore` from a backup that was called whole does the same.

**Control.** If it was cleared before it parked, one `--restore` lasts.

**Cause.** A parked vehicle's clear is recorded at its home. `CrossCheck` gathers a vehicle's outcomes from every region but the home itself, so it sees the flag and not its clear. The new dossier has skipped that serial,
and `has_lost` takes that for an open flag that should have been put back.

**Test.** `test_a_restart_does_not_undo_the_restoring_of_a_vehicle_that_was_once_cleared`, in `tests/live/test_stale_holders.py`, failed without the fix.

**Fix.** The home adds its own decisions about a vehicle to what another region tells of it.
