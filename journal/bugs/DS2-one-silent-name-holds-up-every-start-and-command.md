# DS2: one unanswered name holds up every start and command

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** The name server does not answer for one node's name. Another node then took 20 s to start, and a `revoke` 40 s to take effect.

**Cause, from reading 0.7.0.** `resolve_hosts` waits for every name.

**Fix.** It is not fixed.

**Test.** No test yet.
