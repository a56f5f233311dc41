# TA4: the archive is empty after a change of role

Found in 0.6.0 by a tester of the operator's tools.

**How it showed.** Its operator was made a viewer. It stored nothing, and called the time whole.

**Cause.** Nodes ended the subscription but answered surveys, and an answer passed for a live feed.

**Fix.** `HoleFinder` takes an answer as proof only if each lane's count of reports came with it. `archive keep` also stops and names the role. `record` had the same mistake, and now fails.

**Test.** `Holes.AnAnswerWithNoCountProvesNothing`, and `test_an_archive_whose_operator_loses_the_role_stops_and_says_why` in `tests/live/test_archive.py`.
