# OA7: a viewer clears flags through a node that was paused

Found in 0.6.0 by a tester of recovery.

**How it showed.** A reviewer was made a viewer while one node was paused. Her clear was refused, and was carried out when that node went on.

**Cause.** Only the node that took an order checked the role. The holder asked only whether the key was listed.

**Fix.** Every region on an order's way tests it with `objection_to`, against its own cluster file. The operator's program also sends no order that its file forbids, since a paused node could keep one until the role is given back.

**Test.** `test_a_node_that_slept_through_a_change_of_role_passes_on_no_viewers_clear` in `tests/live/test_refused_decisions.py`. Its case with 0.6.0's console tests the nodes alone.
