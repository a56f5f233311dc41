# OA6: two `nodes restart` take two nodes of three down together

Found by an independent tester of recovery.

**How it showed.** Two operators restarted n0 and n1 at once. Every region had a gap of 0.4 to 0.6 s, and both commands exited with 0.

**Cause.** Each surveyed a whole cluster, and then gave its order.

**Fix.** Before each step the command claims the right to restart from every node that answers, and only then surveys. A node gives it to one session, until that ends. Of two that claim at once, one without
most of the nodes gives its claims back, and tries again after a random wait. A node that looked at its own peers was not built: two would look at the same moment.

**Limit.** Nodes of 0.6.0 keep no claim, and its command makes none.

**Test.** `test_two_commands_take_their_nodes_down_in_turn` in `tests/live/test_restart_orders.py`.
