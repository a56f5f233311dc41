# OC2: `rekey` still admits a vehicle with a default enrolment, in silence

Found by t2ops, a tester of the operator's tools, in 0.7.0.

**Promise.** What only one group reports is never verified (docs/promises.md). A blank cell changes nothing (docs/deploying.md). These are variants of OB4.

**How it showed.** Each showed in both of two runs.

- Six buses of one group are enrolled after the backup, and named in `restore --revoke-vehicle`. `rekey NAME` admits each with no group and the default make, and they verify each other's objects.
- A thinned roadside sensor with an enrolled range, and no group or make, is erased. `rekey NAME` makes it a vehicle that is not thinned and has no range. Only the enrolment was examined.

**Control.** With a backup that has the buses, and with `revoke` in place of `erase`, each keeps its enrolment.

**Cause.** `admin::rekey` asks for `--group` and `--make` only of an erased vehicle, though any entry in `sole_keys` passes `is_on_record`. `revoke --force` leaves such an entry too.
`forget_erased` looks only at the group and the make, and the refusal names only those.

**Fix.** `rekey` asks whenever it does not know the enrolment, be that erased or lost. An erased vehicle passes for a default one only if every field was a default.
The refusal names the station, thinning and profile too. Only `--group` and `--make` are demanded, so whoever gives just those gets the defaults for the rest.

**Test.** `test_a_group_that_a_restore_revoked_...` and `test_a_rekeying_resets_no_field_...` in `tests/live/test_acts_after_a_restore.py`.
