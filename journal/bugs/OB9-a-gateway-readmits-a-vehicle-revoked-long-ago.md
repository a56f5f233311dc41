# OB9: a gateway speaks for a vehicle that was revoked under 0.3.0 or earlier

Found by a tester of the operator's tools.

**Promise.** A revoked vehicle is shut out until a `rekey` (the help of `revoke`).

**How it showed.** A vehicle is revoked under 0.3.0, and the cluster is upgraded. `enrol` refuses it as revoked, but `gateways add` takes it and exits with 0. Its messages then get it a trust in scenes, while `dossier` calls it revoked. `gateways add` also takes one that 0.2.0 revoked.

**Control.** If it is revoked after the upgrade, `gateways add` refuses it.

**Cause.** Those releases revoked a key, in `revoked_keys`, and not the vehicle. `enrol` in `binding/gateways.cpp` and the gateways' branch of `Cluster::is_revoked` look only at `sole_keys`, and not at `shown_revoked`.

**Fix.** `gateways add` and the nodes ask one function, which also knows the revocations of those releases.

**Test.** `test_no_gateway_speaks_for_a_vehicle_that_was_revoked_before_the_upgrade`, in `tests/live/test_open_operators_records.py`.
