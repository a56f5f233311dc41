# OB4: `rekey` admits an erased vehicle as an independent witness of the default make

Found by a tester of the operator's tools.

**Promise.** What only one group reports is never verified (docs/promises.md). To leave a group takes `rekey NAME --group ""` (docs/deploying.md).

**How it showed.** Two of six buses of one group are erased. `enrol` refuses them, and says to use `rekey`. `rekey NAME --out keys` exits with 0, and says only that it wrote the key. Each is now in no group, so the six verify each other's objects.
It is also of the default make, so neither its make's trial nor its model applies.

**Control.** With `revoke` in place of `erase`, the same command keeps the group.

**Cause.** `forget_erased` drops the enrolment. `admin::rekey` accepts a vehicle that has only an entry in `sole_keys`, and `enrolments_of` then starts from the defaults. It could demand `--group` and `--make` for a vehicle that is not on record.

**Fix.** The cluster file notes the erased vehicles that had neither a group nor a make. `rekey` of any other needs `--group` and `--make`. Keeping the group was not built, since that of a small fleet tells who was erased.

**Test.** `test_one_group_verifies_nothing_once_it_is_admitted_again`, in `tests/live/test_open_operators_tools.py`.
