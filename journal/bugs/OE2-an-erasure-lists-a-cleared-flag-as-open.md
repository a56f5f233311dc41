# OE2: an erasure in a mixed cluster lists a cleared flag as open

Found by t3c, a tester of the fix of OC9. It was a regression: the program from before that fix passes.

**Promise.** A cleared flag stays cleared, and nodes of 0.6.0 may run beside later ones.

**How it showed.** A flag was cleared at its vehicle's home, which a node of 0.6.0 then led. After `erase` and `rekey`, `flags list` and `audit` had it as open, though the dossier had none. It outlasted an upgrade of that node, and a second clear mended it.

**Cause, from reading.** The later leader keeps the raising as an outcome, and that of 0.6.0 deletes the clear. `join` in `console/ledger.cpp` makes a flag of the raising, and `checked_ledger` does not ask whether the dossier has closed it.

**Fix.** A flag that has neither a record nor an event is not listed if its dossier has closed it.

**Test.** `test_an_erasure_in_a_mixed_cluster_opens_no_cleared_flag` in tests/live/test_operators_repairs.py.
