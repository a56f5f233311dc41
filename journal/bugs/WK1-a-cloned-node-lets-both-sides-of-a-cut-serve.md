# WK1: a cloned node lets both sides of a cut serve

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** Two machines run as one node, as after a disk image is copied, and `status --wait` exits with 0. After a cut between the two, both sides give fresh scenes for the same streets, unmarked, and records are lost.

**Cause, from reading 0.7.0.** `Mesh::admit` takes the second process for the first one dialling again, so that one name counts in a majority on each side.

**Fix.** It is not fixed.

**Test.** No test yet.
