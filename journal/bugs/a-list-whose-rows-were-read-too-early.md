# `flags list` lacked an open flag while nodes started

**How it showed.** During a restore, the command exited with 0 and lacked flags that had only a row.

**Cause.** It reads the rows once, and then waits for the regions. A first fix read both again if no node had answered. That missed a node that answered with no rows, or stopped before it had sent them.

**Fix.** It notes whose rows it has read, and starts again if any other node then tells of flags. After three readings, a region whose leader's rows are unread counts as silent, so the command exits with 1.

**Test.** `tests/live/test_list_while_starting.py`, with one node running that has no rows.
