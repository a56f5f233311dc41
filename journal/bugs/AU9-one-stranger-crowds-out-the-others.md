# AU9: one stranger crowds out the others

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** One sender with no key adds 256 false objects to a region. Every scene is marked truncated, and a real person whom another unbound sender lists is missing.

**Cause, from reading 0.7.0.** The room for unbound senders' objects goes to those that come first, and gateways take such senders by default.

**Fix.** It is not fixed.

**Test.** No test yet.
