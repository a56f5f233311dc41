# WK7: a node at a new address leads out of the tools' reach

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A node returns with another IP address, and takes its region back. Its vehicle is served, but `status` calls the region unserved, its flags can't be listed, and no backup can be taken until the node is drained.

**Cause, from reading 0.7.0.** It leads over the links that it dialled, while the tools ask only at its listed address.

**Fix.** It is not fixed.

**Test.** No test yet.
