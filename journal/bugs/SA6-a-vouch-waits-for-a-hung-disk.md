# SA6: `vouch` waits for ever for a hung disk

Found by an independent tester of the store.

**How it showed.** The only member left with a confirmed flag had a disk that hung, and the region had parked dossiers. Each `vouch` said "still not served", and `status` said to vouch.

**Cause.** That member sends its copy from memory, but had to read the parked dossiers back first.

**Fix.** It sends the copy at once, with the hash of each parked dossier in its place, and a sound member fills those in from its own disk. If one differs, it exists only on the hung disk. The region then stays
down, and `vouch` names the node to mend or stop. A vouch also waits while that copy is arriving, where it used to allow one second.

**The same mistake elsewhere.** Reads that shared a turn with a failed write were dropped, and never asked for again. They are now answered.

**Tests.** `AVouchTakesTheCopyOfAHungDisk...` and the test after it, in `tests/replica/large_copies_test.cpp`.
