# SD4: nodes of two releases never agree on the cluster file

Found by a tester of KA4's fix. It is a regression: nodes of 0.6.0 alone agree.

**Promise.** The two releases serve side by side (docs/upgrading.md). No node keeps an erased name (docs/privacy.md).

**How it showed.** A vehicle was revoked or rekeyed after the backup, and erased after the restore. One node ran 0.6.0, and 0.6.0's `status` was run with the old cluster's last file.
That node kept another file than the rest even after a `publish`, in 3 runs of 3.

In a longer run, `flags confirm` took 6 s, and `enrol` and `publish` took 46 s each and called that node "not reached". Its file had the erased name, and `status` did not say so.

**Control.** With a revocation in place of the erasure, they agree.

**Cause.** `has_revoking_acts_of` in `cluster/revocations.cpp` drops a file that 0.6.0 joins. No publication by this release takes that file's act in, so 0.6.0 joins it to each new one.

**Fix.** Such a file is passed over only while it stands alone. Once any program has joined it, all keep it until the next publication.

**Test.** `test_nodes_of_both_releases_agree_on_the_cluster_file_after_a_publication` in `tests/live/test_later_acts.py`.
