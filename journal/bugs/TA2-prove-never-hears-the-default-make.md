# TA2: `prove --make default` never hears its fleet

Found by a tester of the operator's tools.

**How it showed.** It sampled until its time was up, and said "None of its vehicles reported", in 4 runs of 4.

**Cause.** The sample and the diagnosis compared a report's empty make with the text "default".

**Fix.** Both compare makes by their ids.

**Test.** `test_prove_hears_a_fleet_that_has_no_make`, in `tests/live/test_makes_verdicts.py`.
