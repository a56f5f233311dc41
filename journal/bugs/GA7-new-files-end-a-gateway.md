# GA7: a new map or key file ends a running gateway

**Found** by a tester of gateways. A map that lacked a published segment, or a key that came before its bindings, made it exit with 2.

**Cause.** The old gateway was destroyed before the new one was made, and making it could fail.

**Fix.** The key and its bindings are read as a pair whenever either changes. All that rests on them is a `Term`, which is made whole while the last still runs. If that fails, the last stays, and `status` says why.

**Test.** `test_files_that_cannot_be_used_leave_the_last_good_ones`.
