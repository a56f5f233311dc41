# XO10: after going back to 0.3.0, vehicles with the new library get no scenes

Found by an independent tester.

**Promise.** "Going back" in docs/deploying.md undoes the upgrade, and ends with letting the vehicles in.

**How it showed.** The upgrade's steps say to upgrade any library older than 0.4.0. A vehicle with the new library is served by 0.5.0, and gets nothing once the nodes are back on 0.3.0,
even with its `.frames` file deleted. Nodes of 0.2.0 give it nothing either. It showed in every run.

**Control.** After going back to 0.4.0 it is served.

**Cause.** Not traced. The page implies that old nodes can't serve a newer library, since it says to upgrade the nodes first. But the way back does not say to put the libraries back.

**Fix.** The steps now say to put back the old library when going back to 0.3.0 or earlier. Its nodes can't be changed, and libraries have been upgraded after the nodes since 0.4.0.

The first fixes of RS3 and L8 added fields to the request, which stranded vehicles after going back to 0.4.0 too. They now use bits that 0.4.0 ignores.

**Test.** `test_an_upgraded_vehicle_is_served_after_going_back_to_0_4_0` in `tests/live/test_upgrade_steps.py`. Its case of 0.3.0 with the new library is dropped, since the steps no longer lead there.
