# SA4: bytes in a vehicle's message pass for an entry of the log

Found in 0.6.0 by a tester of the store.

**How it showed.** Extra bytes on signed CPMs were laid out as an entry with a high serial. Nodes stored the messages as evidence. One turn of the log later they restarted, and a region was empty on every node, with no alarm.

**Cause.** The reader tried every page and believed the highest serial. A long entry's later pages outlast its first, and anyone can compute the checksum.

**Fix.** `node/log_chain` believes only the entries that follow each other from a file's first page, which is always the log's own. Two new fields close what is left. `word_beyond` says how the next page began when an entry was
written, so a leftover with just the next serial is known for one. `seal` is a random number that never leaves the store, so a later entry beyond a damaged one is told from a forgery, which could otherwise get a sound store set aside.
0.6.0 ignores both fields, so the format stays 5 and the way back stays open. An entry grows by 18 bytes. The reader of format 4 uses the same chain.
The backup is one checksummed message, and the archive and the parked dossiers are SQLite's, so none of them searches for entries.

**Limit.** If 0.6.0 wrote a log's last entry, a forgery that guessed the next serial and lies on the very next page is believed, and one that guessed it to within the pages between has the store set aside. Those logs are the same, byte for byte,
as honest ones with one more entry or with a damaged one. This ends with the first write of this release.

**Designs not built.** A mark on every page would need format 6, and so would protect no cluster until `upgrade`. Shifting an entry until no page parses fails for a copy of hundreds of pages. Zeroing a file before its turn doubles the writes, and misses a torn entry.

**Test.** `tests/node/forged_entry_test.cpp`. `tests/live/test_from_0_6_0.py` goes forward, back and forward again.
