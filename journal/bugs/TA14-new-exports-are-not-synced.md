# TA14: new exports are not synced

Found in 0.6.0 by a tester of the operator's tools.

**How it showed.** A trace showed no sync of a new file of `audit` or `flags export`.

**Cause.** Only the replacement of a file was synced.

**Fix.** `OutputFile::finish` syncs the file and its folder. Every whole output, `record`, `convert` and the archive's exports end with it. `make_folders` syncs a new folder's parents, and the archive asks SQLite for full syncs.

**Test.** `test_a_new_export_is_synced_with_its_folder` in `tests/live/test_exports.py`.
