# OA4: an erasure that came after a restore left the name

Found by a tester of 0.6.0.

**How it showed.** The audit hid the vehicle, but every node's `cluster` had its name, and nothing said so.

**Cause.** A joined file keeps each part's signed bytes.

**Fix.** Only in part. The signature covers the name, the restored file is the only one that lists the new nodes, and no node may sign. So a node that dropped the name could prove no file to a peer or to its own next start. A signature from which names can be taken would be a new format, which no earlier release could check.

`status` now says that the name is there and asks for a `publish`, and any publication removes it, from `vehicles.jsonl` too. Until then it stays.

A second reader, keys, found no fix within today's format. One is still untried: a format that signs salted hashes of the names, so that a node could drop a name and keep the signature.

**Test.** `test_status_tells_of_a_name_that_a_late_erasure_leaves_until_a_publication` in `tests/live/test_after_a_restore.py`.
