# WK13: a gateway's new files lose their owner

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A gateway's key and bindings belong to its own user. Root runs `gateways add` into that folder again, and that user can no longer read them. The command does not say so.

**Cause, from reading 0.7.0.** `replace_file` does not give the new file the old one's owner.

**Fix.** It is not fixed.

**Test.** No test yet.
