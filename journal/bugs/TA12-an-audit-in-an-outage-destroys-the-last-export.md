# TA12: an audit in an outage destroys the last export

Found in 0.6.0 by a tester of the operator's tools.

**How it showed.** With every node down, `audit` replaced both files with ones that had no flags.

**Cause.** It wrote whatever had answered.

**Fix.** An incomplete export goes beside an earlier one, as `NAME.incomplete`. So does that of `flags export`.

**Test.** `test_an_export_in_an_outage_goes_beside_the_last_one` in `tests/live/test_exports.py`.
