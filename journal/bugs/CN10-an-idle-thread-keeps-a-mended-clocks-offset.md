# CN10: an idle thread keeps a mended clock's offset

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A gateway's clock is 3 s wrong, some senders leave, and the clock is mended. Every scene that it then publishes has expired, and it calls itself healthy.

**Cause, from reading 0.7.0.** A shard with no senders never drops its offset, and `Tally::add` takes the largest of the shards' offsets.

**Fix.** It is not fixed.

**Test.** No test yet.
