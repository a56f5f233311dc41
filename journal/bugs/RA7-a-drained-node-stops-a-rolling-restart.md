# RA7: `nodes restart` never gets past a drained node that is off

Found by an independent tester of the record.

**How it showed.** Each try restarted n0, waited in vain for the drained n2, said that the cluster was not whole, and advised the same nodes again.

**Cause.** A whole cluster may have silent nodes, if they have no replica, and the command waited for those to return. Its advice listed the whole of the failed step.

**Fix.** It leaves such a node out, drained or not, and says so. Its advice lists only the nodes that have not come back.

**Test.** `test_a_drained_node_that_is_off_is_left_out` in `tests/live/test_restart_orders.py`.
