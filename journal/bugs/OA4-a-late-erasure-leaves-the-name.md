# OA4: an erasure that came after a restore left the name

Found by a tester of 0.6.0.

**How it showed.** The audit hid the vehicle, but every node's `cluster` had its name, and nothing said so.

**Cause.** A joined file keeps each part's signed bytes.

**Fix.** Only in part. The signature covers the name, the restored file is the only one that lists the new nodes, and no node may sign. So a node that dropped the name could prove no file to a peer or to its own next start. A signature from which names can be taken would be a new format, which no earlier release could check.

`status` now says that the name is there and asks for a `publish`, and any publication removes it, from `vehicles.jsonl` too. Until then it stays.

A second reader, keys, found no fix within today's format. One is still untried: a format that signs salted hashes of the names, so that a node could drop a name and keep the signature.

**Test.** `test_status_tells_of_a_name_that_a_late_erasure_leaves_until_a_publication` in `tests/live/test_after_a_restore.py`.

## Why no node can mend it

A node must keep the restored file's signed bytes, to prove its peers' keys at its next start and to pass them on, and the name is among those bytes. The erasure comes in an old file, from an operator who has no `authority.key`. So the name can go only once the authority signs again.
Having `status` or `audit` publish in the authority's directory would pass the test. It was declined, since a command that only reads would then sign from a directory that may be stale, and nothing would change until somebody ran one there.
The format with salted hashes is still untried. It can't help a file or a backup of 0.6.0.

## The authority's directory

Format 6 let nodes [drop a name](../withdrawals-as-acts.md#names), but `vehicles.jsonl` kept it until a publication. Any command that learns of an erasure now blanks its lines, which needs no signature.
`test_a_late_erasure_takes_the_name_with_no_publication` now searches the whole directory. A file that was signed before format 6 still keeps the name until the next publication, and a restore always signs a new one.
