# Nothing restarted a node that `up` started

It was a known issue, found by reading. The watchdog aborts a node whose lane hangs, and counts on a supervisor that `up` does not give it.

**Fix.** Such a node's handler for the signals of a crash runs its command again in the same process. It keeps its id and its lock, so `down` and `up` find it throughout. A kill still ends it.
It stays down at the fifth crash in a row that comes within 10 s of a start.

A parent that waits for each node was weighed. It doubles the processes of a cluster of 1,000 nodes, and `down` could miss a node between its death and its next start.

**Cost.** Such a crash leaves no core dump, unless it is that fifth. A stack that overflows still ends the node. The live tests now fail if a node's log tells of a crash, since they could no longer notice one by its absence.

**Test.** `tests/live/test_crashes.py`, which failed without the fix.
