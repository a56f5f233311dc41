# OB11: `erase` misses the nodes' folders that a failed `restore` leaves

Found by a tester of the operator's tools.

**Promise.** `erase` destroys a vehicle's evidence and places, or exits with 1 and names the folders that still have them (docs/privacy.md).

**How it showed.** `restore --force` fails on a mistyped `--revoke-gateway`, and the cluster runs on. It leaves a whole store for each node in the directory's `joining`, made from the backup. `erase` then exits with 0, and those stores are unchanged.

**Control.** Without that `restore`, every log in the directory is written over.

**Cause.** `backup::restore` writes the stores before `cli/backup.cpp` looks at the names to revoke, and nothing removes them on a failure. `admin::erase_places` looks for `revoked`, and not for `joining`.

**Fix.** `erase` names those folders and exits with 1. It does not remove them, since a restore that was cut short after its publication has its only nodes there.

**Test.** `test_an_erasure_reaches_what_a_failed_restore_left`, in `tests/live/test_open_operators_records.py`.
