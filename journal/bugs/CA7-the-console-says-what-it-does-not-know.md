# CA7: the console says what it does not know

Found in 0.6.0 by a tester of the console.

**How it showed.** With every node down it said "No open flags." A viewer was offered decisions. A node that was up could be called missing.

**Cause.** The page did not look at the silent regions, was not told the role, and took every replica that was not ready for a missing one.

**Fix.** It says "No known open flags", offers a viewer nothing, and calls a replica missing only if its node is silent.

**Test.** `test_a_viewer_is_offered_no_decision_and_a_silent_city_is_not_called_clean` in `tests/live/test_console_truth.py`.
