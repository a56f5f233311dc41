# OC17: an outage ends `prove`

A lead of t2ops, a tester of the operator's tools, from reading 0.7.0.

**How it showed.** Every node is killed while `prove` samples. It exits with 2, and its sample, of up to a day, is gone.

**Cause.** Each spell of sampling is a new recording, and a recording refused to begin if no node answered.

**Fix.** `prove` demands a node only at its start.

**Test.** `test_prove_outlasts_an_outage` in `tests/live/test_exports_and_samples.py`.
