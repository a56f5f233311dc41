# XO5: a vehicle that 0.3.0 revoked is shown as not revoked

Found by an independent tester.

**Promise.** `dossier` prints a vehicle's record "and whether it is revoked". This is [W10](w10-revoked-shown-trusted.md) again, after an upgrade.

**How it showed.** A vehicle is revoked under 0.3.0, and the cluster is upgraded and published. Its key stays shut out, and `enrol` says that it is revoked.
But `dossier`, whose answer the console also shows, gives `revoked: false` and a trust of 0.9. It showed in every run.

**Control.** A revocation that 0.4.0 made is shown.

**Cause.** `Presenter::dossier` looks only at `sole_keys`. Files of format 1 have their revocations in `revoked_keys`, and no publication moves them.

**Fix.** A publication, which the upgrade's steps end with, notes each vehicle whose latest key is among those, for `dossier` to show. It takes the authority's secret to tell that from a rekeying.

**Test.** `test_a_vehicle_that_was_revoked_before_the_upgrade_is_shown_revoked` in `tests/live/test_upgrade_steps.py`.
