# M16: `status --wait` returned before a drain had moved anything

Found by a tester of 0.4.0.

**How it showed.** With five nodes it gave 0 at once, while the drained node led two regions.

**Cause.** It asked that the wanted members work, and not that the others had left.

**Fix.** Each region's members must be just the wanted ones, with none joining, and no drained node may have a replica.

**Tests.** `tests/live/test_quorum_guards.py` and `tests/admin/survey_test.cpp`.
