# SD5: `erase` says to remove a backup

Found by a tester of SA5's fix. It is a regression: 0.6.0 passes the same test.

**Promise.** `erase` does not reach backups, and exits with 1 only while something is left (docs/privacy.md).

**How it showed.** The directory had a backup named `cluster.backup`, from before the vehicle was enrolled. `erase` exited with 1, and said to remove it as "an old copy of the cluster file". It showed in 3 runs of 3.

**Control.** Named `monday.backup`, it is left alone.

**Cause.** `NodeFolder::stray_cluster_files` goes by the name alone: `cluster.` and any six characters.

**Fix.** A stray copy must also begin as a cluster file does.

**Test.** `test_an_erasure_asks_for_no_backup_to_be_removed` in `tests/live/test_later_acts.py`.
