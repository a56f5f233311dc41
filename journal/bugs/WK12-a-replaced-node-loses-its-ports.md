# WK12: a replaced node loses its ports

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** `nodes replace NAME HOST` gives the new node the ports 7400 and 8400, whatever the old one had, and does not say so. No option sets its metrics port.

**Cause, from reading 0.7.0.** `replace_node` keeps only the old node's zone.

**Fix.** It is not fixed.

**Test.** No test yet.
