# J22: one post-dated report dodges the hold for a gap

Found by a tester of 0.4.0.

**How it showed.** A flagged hider dated its last report 30 s ahead, was silent for 6 s and came back lying. Its flag was not held.

**Cause.** After 1.3 s of silence the gap was taken from the vehicle's own two dates, and clamped to zero.

**Fix.** The gap is the node's: see [J3](J3-swinging-dates.md). It holds for a dossier that was parked meanwhile too.

**Test.** `test_a_postdated_report_hides_no_gap` in `tests/live/test_false_dates.py`, with silences of 2, 6 and 15 s.
