# KA4: an earlier rekeying undid a restore's erasure

Found by a tester of 0.6.0.

**How it showed.** A viewer's file had a `rekey` from before the erasure. Her `status` put the name back on every node.

**Cause.** `restore` noted the erasure before the version's leap, so the rekeying seemed later.

**Fix.** It is noted after the leap. In a join, a rekeying that knew nothing of an erasure, and is dated before it, admits nobody. A file whose only news is from before such an erasure is not joined, so its bytes reach no disk, unless a program of 0.6.0 has joined it already.

**Test.** `AnEarlierRekeyingBringsNoErasedNameBack` in `tests/backup/restoring_test.cpp`.
