# CN13: `bind` writes a file that no gateway reads

Found by a tester of 0.7.0, whose figures these are. That case passes in 0.8.0, whose gateways read up to 384 MiB. By reading, `write_bindings` still has no check, so a larger list should show it. That was not tried.

**How it shows.** About 12 million pseudonyms are bound in four lists, and each `bind` succeeds. The gateway then refuses to start, since its bindings are over 256 MiB.

**Cause, from reading 0.7.0.** `write_bindings` does not check its reader's limit.

**Fix.** It is not fixed.

**Test.** No test yet.
