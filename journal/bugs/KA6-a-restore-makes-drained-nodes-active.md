# KA6: a restore made drained nodes active

Found by a tester of 0.6.0.

**How it showed.** Two drained machines of five were gone, and after a restore no region was served.

**Cause.** Every new node was made active.

**Fix.** Each keeps its standing, and the command names those that are drained.

**Test.** `ADrainedNodeStaysDrained` in `tests/backup/restoring_test.cpp`.
