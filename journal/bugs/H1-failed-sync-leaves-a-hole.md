# H1: after one failed sync, a later restart throws the store away

Found by a tester of 0.4.0.

**How it showed.** The storage under ext4 had no room for 2 s. The node rejoined by itself, and a flag was confirmed. After a plain restart its log had a
damaged entry, and the whole store was set aside.

**Cause.** Linux marks a page clean when its write fails. The node read that entry back from the cache, and appended after it.

**Fix.** `RecordLog` syncs and drops the cache before it reads. Since the kernel may ignore that advice, it also writes the newest entry again, which is the only
one whose sync can have failed. A start costs one more write and two more syncs.

A read error had a like end: it was no damage, and the disk's probe passed, so the node restarted every 5 s for good. A file that still can't be read
after the probe has passed is now damage.

**Test.** `tests/node/bad_disk_test.cpp`.
