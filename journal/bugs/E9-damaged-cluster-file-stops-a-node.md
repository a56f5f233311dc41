# E9: one damaged byte in a node's copy of the cluster file stopped it from starting

Found by a tester of 0.4.0.

**How it showed.** It exited at every start, though the file that it was deployed with was sound.

**Cause.** Both copies had to open.

**Fix.** The node starts from the sound one, catches up, and stores its own afresh. A node with no peers still refuses, and says
what to copy, since it would never hear again of the revocations in the damaged copy.

**Test.** The damaged file in `tests/live/test_revocations.py`.
