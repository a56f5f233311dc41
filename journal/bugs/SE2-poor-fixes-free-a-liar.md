# SE2: a liar that sends a poor fix before each lie is never flagged

Found by a tester of FA9's fix. It was a regression: the program from before that fix passes.

**Promise.** A single-object liar is down-weighted within 3 s.

**How it showed.** A hider or an inventor sent an empty report from 60 m off, with a sigma of 10 m, 20 ms before each lie. Its reports had no weight meanwhile, but it got no flag, and no scene gave it a trust under 0.5.

**Cause, from reading.** `is_poor_fix` (trust/bearings.cpp) costs nothing however often it holds. Its 50 ms of `recovery_s` outlast the next report, so the judge only carries the pairs.

**Fix.** A poor fix no longer makes its vehicle lost, so every report is judged. Only one in 8 s is forgiven.

**Test.** `test_a_liar_that_sends_a_poor_fix_before_each_lie_is_caught` in tests/live/test_open_sparing_fixes.py.
