# DC10: an export to a folder that can't be listed fails half way

Found by a tester of TA14's fix. It is a regression.

**Promise.** `audit` exports flags and operators' acts, and `--evidence` the evidence (docs/console.md).

**How it showed.** Both files were to go to a folder that the operator may write to but not read. `audit` wrote the evidence, exited with 2 ("can't be synced: Permission denied"), and wrote no audit.

**Control.** With a folder that can be read, it writes both.

**Cause.** `OutputFile::finish` opens a new file's folder to sync it. `record`, `convert` and `archive show` end with the same call.

**Test.** `test_an_export_goes_to_a_drop_folder` in `tests/live/test_odd_records.py`.

**Fix.** Where the folder can't be opened, its file system is synced.
