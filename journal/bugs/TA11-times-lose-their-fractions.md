# TA11: times lose their fractions

Found in 0.6.0 by a tester of the operator's tools.

**How it showed.** `flags clear --since ...:23.170Z` cleared a flag of `:23.150Z`. `archive show` lost scenes the same way.

**Cause.** `time_in` went through whole seconds.

**Fix.** It keeps microseconds, as the records do.

**Test.** `test_a_time_keeps_its_fraction` in `tests/live/test_exports.py`.
