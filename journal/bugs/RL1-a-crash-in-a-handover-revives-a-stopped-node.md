# RL1: a crash in a handover revives a node that was told to stop

A tester's lead from reading, which a developer reproduced on three real nodes. It comes from [the restart after a crash](up-does-not-restart-a-crashed-node.md), and was never released.

**How it showed.** A node that `up` started is sent SIGTERM, and crashes while it hands over. It starts again and serves, as if nobody had stopped it. `down` would wait for it in vain, and then kill it.

**Cause.** The handler for crashes stayed in place until the node's loop had ended.

**Fix.** The handover begins by taking it away.

**Test.** `test_a_node_that_crashes_while_it_hands_over_stays_down` in tests/live/test_crashes.py, which failed without the fix.
