# W5: a tick left after Hold went into the next Clear

Found by a tester of 0.4.0.

**How it showed.** Of two ticked flags, the one that was held already stayed ticked after Hold, and the next Clear took it.

**Cause.** The page unticked only the flags that it had sent.

**Fix.** A decision uses up every tick that was there when it was pressed, but those of flags for which it failed.

**Test.** `test_a_hold_leaves_no_tick_for_the_next_clear` in `tests/live/test_decisions.py`.
