# OF2: a repeated restore does not list the addresses that vehicles know

Found by a tester of the operator's tools.

**Promise.** Vehicles go on running after a restore if old addresses are reused, or forwarded "as `restore` lists them". A restore may be repeated (docs/backup.md).

**How it showed.** Every node is lost. A restore is run with a mistaken list of nodes, and then again with the right one. The second exits with 0, and says that vehicles look for the cluster at the first one's addresses, where no node ever ran.
It leaves out every address that a vehicle has, so no vehicle is served once its list is followed. Repeated with the same list, say to add `--revoke-vehicle`, it lists nothing to forward at all.

**Control.** Without the first run, it lists the lost nodes' addresses, and the vehicle is served.

**Cause.** `name_addresses_to_forward` in `cli/backup.cpp` is given `Lineage::nodes`, the nodes that were not yet revoked. After an earlier restore, or its `FILE.restored`, those are that restore's nodes, whether or not any vehicle has heard of them.

**Test.** `test_a_restore_that_is_run_again_lists_the_addresses_that_vehicles_know`, in `tests/live/test_operators_variants.py`, failed without the fix.

**Fix.** The list covers the backup's nodes, those of each `--cluster` file, and after an earlier restore every node that has been listed since the backup. Nothing shows whether a restore's nodes ever ran, so theirs are listed too.
