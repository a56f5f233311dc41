# OC18: a clear that waits outlives its operator's role

A lead of t2ops, a tester of the operator's tools, from reading 0.7.0. It was shown in a unit test only.

**Cause.** An order was checked against the cluster file as it reached a leader. It could then wait up to 2 s for a parked dossier or a cross-check, and was carried out whatever file had come meanwhile.

**Fix.** `Region::retry_unfetched` has it checked again.

**Test.** `OldCopyTest.AClearThatWaitsIsDroppedIfItsOperatorLosesTheRoleMeanwhile` in `tests/region/cross_check_test.cpp`.
