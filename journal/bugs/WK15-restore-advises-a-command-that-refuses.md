# WK15: `restore` advises a command that refuses

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** After a restore for nodes on other machines, it advises `harborline up`, which refuses such nodes.

**Cause, from reading 0.7.0.** Its text is the same wherever the nodes are.

**Fix.** It is not fixed.

**Test.** No test yet.
