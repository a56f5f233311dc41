# G23: the demo ends with a broken promise

Found by a tester of 0.4.0.

**How it showed.** `scripts/demo` exited with 1, since two of its three hidden trucks were caught after 3.2 and 3.5 s. `replay` showed the same.

**Cause.** Findings took pairs in the order of the list. A truck's gate is 4 m, so when the liar lost a car in the next lane for one report, that miss took the truck's
pair, and the truck's run began again.

**Fix.** A pair keeps to the witnessed object that is right in its place. The three trucks are now caught in 2.3 to 2.4 s. The scenario, its seed and its check are unchanged.

**Test.** `AMissInTheNextLaneTakesNothingFromTheRunOfAHiddenTruck` in `tests/trust/judge_test.cpp`, and `tests/live/test_demo.py`.
