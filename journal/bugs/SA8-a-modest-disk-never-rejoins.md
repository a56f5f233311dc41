# SA8: a disk of 3 MB/s never rejoins after one failed write

Found by an independent tester of the store.

**How it showed.** Such a disk served well. Its writes failed for a second, and the node was still `out` 40 s later.

**Cause.** The probe of a failed disk had to write 16 MiB in 5 s, which is far more than serving asks. One write tested both room and speed.

**Fix.** The probe still needs room for 16 MiB, but each MiB has the 5 s. Its file is unlinked at once, so a kill leaves no draft.

**Test.** `test_a_modest_disk_rejoins_after_a_failed_write` in `tests/live/test_large_recovery.py`.
