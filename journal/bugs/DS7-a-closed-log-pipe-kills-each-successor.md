# DS7: a closed log pipe kills each successor

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** The nodes log to pipes whose reader has gone. One crashes, and each that then logs a takeover dies too, until all five are down. Nodes under systemd or `up` are not affected.

**Cause, from reading 0.7.0.** A node does not ignore SIGPIPE.

**Fix.** It is not fixed.

**Test.** No test yet.
