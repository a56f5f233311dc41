# WK16: a metrics port may be the node's own port

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** `init` takes a nodes file that gives a node its own port for its metrics. The node never serves `/metrics` or `/health`, and `status --wait` passes.

**Cause, from reading 0.7.0.** `require_distinct` compares a node's ports only with other nodes'.

**Fix.** It is not fixed.

**Test.** `test_init_refuses_a_metrics_port_that_is_the_nodes_own` in tests/live/test_open_misread_fields.py, which is expected to fail.
