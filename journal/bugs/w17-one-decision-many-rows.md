# W17: one decision was in the audit several times

Found by a tester of 0.4.0.

**How it showed.** With a node paused, one Confirm of 12 flags gave up to 19 rows.

**Cause.** An order goes to node after node until one answers, and the holder recorded every copy.

**Fix.** The dossier keeps digests of its latest 16 decisions. A known one is answered and not recorded. An order from before those is refused,
since it can't be told from a repeat. See [W20](w20-decisions-at-the-holder.md).

**Tests.** `test_a_decision_is_recorded_once_however_often_it_is_sent` in `tests/live/test_decisions.py`, and `tests/region/decisions_test.cpp`.
