# SA5: a crash's draft of the cluster file kept an erased name

Found by two testers of 0.6.0.

**How it showed.** A node was killed while it stored a cluster file. A later `erase` exited with 0, and `cluster.XXXXXX` had the name. OA5 is the same.

**Cause.** Each write made a draft with a new name, and nothing removed one.

**Fix.** A file has one draft, under a lock, so the next write removes what a crash left. That holds for every user of `replace_file`. Drafts that earlier releases left can't be told from an operator's own copy, so they are not removed: `erase` names them and exits with 1.

**Test.** `test_an_erasure_reaches_or_names_the_drafts_that_crashes_left` in `tests/live/test_after_a_restore.py`. `tests/base/drafts_test.cpp` has the lock.
