# FX1: a quiet cluster does not notice that its data was removed

Found by a tester of the fixes. It is what [WK2](WK2-a-removed-data-folder-is-not-noticed.md)'s fix left.

**How it showed.** Three nodes have a confirmed flag, and the streets empty. `data` is removed on every machine, and 20 s later `status --wait` passes. After a power cut no region is served, and no node has the flag's row.

**Cause.** Only a commit checked the store's anchors, and an idle region commits nothing.

**Fix.** The disk thread wakes at least once a second, and checks the anchors in any turn that has no commit. It is a commit's own check, on the same thread, so it never meets a scrub, a turn of the log or a change of format half done, and it writes nothing to a full disk.
The disk then counts as failed, and the node writes its rows anew as it starts afresh.

**Test.** `ADiskWithNothingToWriteFailsOnceItsFilesAreGoneAndNotBefore` in tests/node/removed_store_test.cpp fails without the fix.

**Cost.** An idle node wakes once more each second, for five `stat` calls.

**Left.** If only `rows.db` or its WAL is removed, it is written anew when a row next changes or the node stops, and not before. The regions' records and the other nodes still have the flags.
A timer in `RowFile` was thought through and not built. It would race with whoever removes that file and then kills the node, as `test_a_flag_that_the_disks_have_not_taken_is_shown_as_not_yet_spread` does.
