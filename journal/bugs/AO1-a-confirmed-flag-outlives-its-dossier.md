# AO1: after a vouch, a confirmed liar gets full trust, and its flag can never be decided

Found by a tester of the operator's tools. XO2's report mentions a part of it, which was neither fixed nor listed as known.

**Promise.** A vehicle with a confirmed flag stays down-weighted, and the flag is cleared only by its id (docs/runbook.md, docs/console.md). Only
"a flag that no other region or disk knew of is gone" (docs/custody.md). Here a region that lost nothing still has the flag and its confirmation.

**How it showed.** On ten nodes, six liars are flagged in r0 and confirmed. Seconds later they drive into r8, whose three active members burn out half a
second after that. The operator runs `vouch --all-stuck`. `status` names the six among thirty vehicles with no weight, and advises `dossier --restore`.

- `dossier bus0` shows no flag, and `--restore` exits with 0. It refuses a vehicle with open flags, but asks only the dossier.
- Scenes then give all six a trust of 0.9 and no flags, while `flags list` and the console show each flag as confirmed and open.
- `flags clear bus0-1` fails with "the vehicle's latest flag is number 0, not 1", and `flags hold` with "no such open flag". So the flag stays open in the list.

It showed in 3 runs of 5. In the others the standbys had caught up. If all five of r8's disks are lost it showed in 2 runs of 2, and vehicles whose home is r8
then have 0.9 with no `--restore` at all, and no alarm names them.

**Control.** With two members lost, all six keep 0.2 and their flag.

**Cause.** A home makes a lost dossier afresh with no flags. Nothing brings the open flags in other regions' archives back into it: not the search in
`custody/search.cpp`, which every region answers, and not `restored` in `src/tools/cli/dossier.cpp`, which never reads the ledger. `obstacle_to_clear` in
`trust/decisions.cpp` then refuses a serial above `flags_raised`.

**To repeat.** Found ten nodes on ten regions. Play groups of five parked vehicles in r0, of which one hides a truck, and confirm the flags. Play the same vehicles
in the region that shares fewest nodes with r0, and kill the first three of its `replicas` after 0.45 s. Vouch, play them for 8 s, restore them, and play them again.

**Fix.** A region's archive can't say whether a flag is still open, since it may have been cleared anywhere. An operator's command joins them all, so that puts the flags back, at each step that could give weight again.
A hold may now carry what the archives say of its flag. The holder takes it on unless the dossier knows of that serial, so a repeat or a late copy revives nothing. It is then held, stays confirmed if it was, and the audit has the hold.

- `vouch` does so for the vehicles whose home it restarts, both before it accepts a loss and after. A home that has forgotten such a vehicle makes its dossier.
- `dossier --restore` and `flags clear` do so first, and refuse a dossier that is behind while any region is silent. `flags hold` and `flags confirm` do so for a flag that the dossier lacks.

**Cost and limits.** A `vouch` takes up to a few seconds more, and names the vehicles and regions that did not answer it. A flag whose clearing was stored only in the lost region is open again, as the list shows it.
A home that is vouched from an old disk with no alarm serves its old dossiers for the moment until the command has mended them.

**Tests.** `tests/live/test_lost_dossiers.py`, and `EachIsPutBackOnceInAnyOrderAndNeverAfterItsClear` in `tests/region/decisions_test.cpp`.
