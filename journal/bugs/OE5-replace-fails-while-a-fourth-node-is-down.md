# OE5: `nodes replace` fails while a fourth node is down

Found by t3c, a tester of the fix of XO9. It was a regression: the program from before that fix passes.

**Promise.** `nodes replace` revokes the old key, and refuses a change that would stop a region. It is the runbook's step for a stolen key.

**How it showed.** Of four nodes, one had been dead for 36 s, or was added or replaced and not yet started. Replacing a running one drained it, waited 20 s, exited with 2 and revoked nothing. Before, it took 0.5 s with the fourth not yet started.

**Cause, from reading.** `needs_unseating` goes by the count of replicas, which is three. But a drained node gives up its seat with no successor only if the cluster file has fewer than three other active nodes.

**Fix.** It drains first only if the cluster file has fewer than three other active nodes. With a fourth that is down, XO9's old window stays.

**Test.** `test_a_running_node_is_replaced_while_a_fourth_is_down` in tests/live/test_operators_repairs.py. It failed before the fix.
