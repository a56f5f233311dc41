# KA9: `nodes restart` from another directory leaves a node of `up`'s down

Found by an independent tester of keys and roles.

**How it showed.** A second administrator ran it, and n0 stopped for good.

**Cause.** The command takes a node whose folder it lacks to be supervised. Only whoever started the node can know.

**Fix.** `up` starts its nodes with `--unsupervised`, and such a node refuses the order and says where to run the command.

**Test.** `test_a_node_that_nothing_would_start_again_refuses_to_stop` in `tests/live/test_restart_orders.py`.
