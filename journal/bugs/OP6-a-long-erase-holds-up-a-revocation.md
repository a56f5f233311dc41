# OP6: a long `erase` holds up a revocation

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** With 40,000 enrolled, an `erase` of 1,000 names has published nothing after a minute. A `revoke` of a stolen key waits behind it, and says nothing.

**Cause, from reading 0.7.0.** For each name, `erase_name` packs the whole history again and rereads the registry, under the directory's lock.

**Fix.** It is not fixed.

**Test.** No test yet.
