# J19: a liar whose reports are 0.4 s late is never held

Found by a tester of 0.4.0.

**How it showed.** Once it was flagged, its phantom went from refuted to unverified, and a minute of lying brought no hold.

**Cause.** Witnesses voted on what no witness lists only if its last sighting was dated under 0.35 s ago, which a late report's never is. Without votes the
run ended. A flagged sender at 1 Hz escaped in the same way.

**Fix.** Witnesses vote on whatever any vehicle's current report lists, with weight or without (`Look::reported`).

**Tests.** `test_a_late_inventor_is_held_and_its_phantom_stays_refuted` and `test_an_inventor_that_reports_once_a_second_is_held` in `tests/live/test_false_dates.py`.
