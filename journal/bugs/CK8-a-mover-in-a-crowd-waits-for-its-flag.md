# CK8: a liar that moves a connected car in a crowd has neither weight nor flag

Found by the second reader of CK7. It is open, and breaks promise 5.

**How it showed.** In the simulated junction of 180 vehicles, on seed 1, v110 moves v9 by 3 m from 10.7 s, always witnessed. It has `null` trust from 13 s, and no flag by the end at 16 s. No sender falls silent. With that lie undone, it keeps its weight.

**Cause,** not confirmed. Its run probably waits as provisional, and `is_overdue` then takes its weight.

**Test.** `test_no_liar_is_left_with_neither_weight_nor_flag` in tests/live/test_crowd.py, which is expected to fail.
