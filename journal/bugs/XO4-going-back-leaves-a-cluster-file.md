# XO4: no node of 0.3.0 starts once the copies are put back over its folder

Found by an independent tester.

**Promise.** "Stop every node, install the old package, and put back all of the copies" undoes an upgrade. [RS4](RS4-second-upgrade-sets-every-store-aside.md) counts copying over the folders as a way to do that.

**How it showed.** A cluster of 0.3.0 or 0.2.0 that never published is copied and upgraded, and the copies are put back as `cp -a` or `tar x` does it. Every node then
exits with "nodes/n0/cluster: a cluster file of format 2, and this program reads 1". Enrolling did not publish in those releases, so such a cluster is a usual one. It showed in every run.

**Control.** If the folders are emptied first, the old release starts.

**Cause.** Those releases wrote `nodes/NAME/cluster` only on getting a newer file, so the copies have none to replace the one that 0.5.0 wrote. The steps don't say to empty the folders.
The existing test of copying over them leaves out the upgrade's `publish`.

**Fix.** The steps were wrong, and now say to delete the folders first. The old program can't be changed, and a node must keep its own cluster file or it could lose a revocation.

**Test.** `test_the_copies_undo_an_upgrade` in `tests/live/test_upgrade_steps.py` follows the steps as they now are. It replaces a test that copied over the folders.
