# KA2: a forced restore admitted a revoked key

Found by a tester of 0.6.0.

**How it showed.** In a new directory, `restore --force` let in a vehicle and an operator, though a node that was up had revoked them.

**Cause.** The new directory's operator is a stranger to that node. `--force` passed over its refusal in silence.

**Fix.** While any node refuses the key, the command names it and asks for its file as `--cluster`, with or without `--force`. Letting the authority's key open links was not built: old nodes would not know of it. The command can't check that the file is that node's, and says so.

**Test.** `test_a_forced_restore_needs_the_file_of_a_node_that_refuses_it` in `tests/live/test_after_a_restore.py`.
