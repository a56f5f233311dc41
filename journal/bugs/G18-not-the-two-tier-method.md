# G18: the cumulative sum promotes nothing, and a pair's Beta gathers no evidence

Found by a review of 0.4.0's figures and code.

**How it showed.** By reading the code. It shows as G11.

**Cause.** A pair's score is a formula of its latest run.

**Fix.** A pair's cumulative sum promotes it. Its Beta gathers the evidence of every run, and the agreement between them, and is stored in the dossier. This replaces the account
of returns. [Evidence across runs](../evidence-across-runs.md) has the design.

**Test.** `KeepsAPairsEvidenceThroughTrueReportsAndTakeovers` and `BanksNoCreditForASteadyLieWhileAPairIsKept` in `tests/trust/judge_test.cpp`.
