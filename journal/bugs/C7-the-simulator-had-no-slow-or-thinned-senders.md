# C7: the fault simulator had no slow or thinned senders

Found by an audit of the tests.

**Fix.** With `--sparse`, each car reports at 10, 5, 2 or 1 Hz, and three in five thin their lists. In every mode the referee now also demands that the liar never regains trust once it has lost two tenths.
A first form began at one tenth, and failed on a car whose tracer had cost it that much before it lied.

**What it showed,** in 4,000 seeds. No honest car was accused, and no trust rose.

- 39 liars were caught late after the faults: 31 by over 0.3 s, 10 by over 1 s, 3 by over 2 s and none by 5 s. All but one sent at 1 or 2 Hz. These are EC4 and AC3, so the mode counts them, and `OpenBugs.AfterFaultsALiarAmongSlowSendersIsCaughtWithinThreeSeconds` is expected to fail.
- Seeds 2749 and 3819 showed the truck 4.5 m out, unverified and in a truncated scene, where the rule allows 3.6 m. Both came with stragglers just after a takeover. That is not traced.
