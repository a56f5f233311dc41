# GR3: the authority's key alone can make no operator

**Cause.** Every command reached the nodes with `operator.key`, even the one that makes such a key.

**Options.** The authority could sign a file that lists a new operator, and hand it to the nodes. But its copy of `cluster` may be old, so that file would be a rival and lose later changes. It must read before it writes.
So nodes accept the X25519 form of the authority's key as an administrator named `authority`, and a directory with no `operator.key` uses it. That gives the key no power that it lacked, and needs no new format. Nodes of 0.7.0 refuse it.

**Test.** `test_the_authoritys_key_and_an_old_cluster_file_make_an_operator`.
