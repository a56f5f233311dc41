# OF4: after a vouch, vehicles have no weight in a region for good, and `dossier --restore` refuses them

Found by a tester of the operator's tools. It is a regression, from the fix of OC11.

**Promise.** `status` names the vehicles that have no weight, and the command that restores them (docs/runbook.md). A dossier is never forked, and exactly one region holds it (docs/promises.md).

**How it showed.** On ten nodes, six vehicles leave a region. Within a second its leader and both syncing followers are killed, and an operator vouches. `status` names all six. `dossier NAME --restore` exits with 2 for each: "it needs no restoring".
Whenever they drive in that region again, their trust is `null`, so they witness nothing there. That showed in three runs of three.

Putting back that region's disks from while it held them does the same. The alarm outlasts a restart, and `null` outlasts drives elsewhere.
A vehicle is mended only if it drives straight out of that region, and the old copy happens to go with it. Three of six were still named after that.

**Control.** If the copies are taken after the dossiers were parked, all have weight. With 0.6.0 and the same steps, they have it again within 15 s.

**Cause.** The region still has the dossiers that it forgot handing on. The home answers its claim with a later hop, so each falls behind (`Custody::on_homes_word`), but the home keeps pointing to the real copy. `Holdings::send_off` used to park the old copy
after ten seconds, which merged the two. Since OC11 it keeps one that is behind. Reports in that region find the old copy, while an operator's orders go by the home to the real one, which is sound.

**Test.** `test_the_runbook_mends_a_region_that_forgot_that_its_vehicles_left`, in `tests/live/test_stale_holders.py`, failed without the fix.

**Fix.** A dossier that is behind waits for an operator only at its home. Any other region hands it there once its vehicle is silent, and the home either holds it, so that the alarm names it, or merges it into the real copy.
A region that the home tells of a later hop now parks its copy at once, so a vehicle that never leaves is mended too, which it was not in 0.6.0. `CrossCheckTest.AHolderThatHasGoneBackGivesUpItsOldCopyThoughTheVehicleStays` shows that.

That test was seen to fail when a region does not take its copy for superseded. `ADossierThatIsBehindWaitsForAnOperatorAtItsHome` failed when one that is behind waits anywhere.
