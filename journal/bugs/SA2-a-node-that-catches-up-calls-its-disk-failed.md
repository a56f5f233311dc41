# SA2: a node with much to catch up on calls its sound disk failed

Found by an independent tester of the store.

**How it showed.** A node returned blank to 120 regions of 1.7 MB. It logged "too slow: over 64 MiB is waiting to be written" every 9 s, and never rejoined.

**Cause.** Every leader sent its copy at once, and the disk's thread took the backlog for a failure. The node was dropped, erased what it had, and was invited by all at once again.

**Fix.** The receiver [asks for slices](SA1-elections-discard-the-copy-that-a-restart-needs.md), and so sets the pace. Four of a lane's regions ask at a time, and none while 4 MB wait for the disk. A region that
can't commit without the copy goes first, and then the one nearest its end. A member that is waiting for its turn says so, and keeps its seat.

Leaders of 0.6.0 still send unasked. So the backlog now leaves out each region's largest write, and is synced 4 MB at a time. The 10 s that a sync may take had the same mistake, and now grow with its size.

**Tests.** `tests/node/slow_disk_test.cpp`, and `ANodeAsksForNoMoreCopiesThanItsDiskKeepsUpWith` in `tests/replica/large_copies_test.cpp`.
