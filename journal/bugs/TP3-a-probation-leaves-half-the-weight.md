# TP3: a probation leaves its vehicles half of their weight, which frees outnumbered liars

Found by a tester of 0.8.0. It is open.

**Promise.** A liar's trust is never higher than with the same reports and no fault, apart from the rounds that the fault delays.

**How it showed.** After a restart by a majority, four honest cars end their probation, and stay at a trust of 0.5. Three vehicles that had none then invent a pedestrian.
They kept a trust of 0.9 through 22 s of lying, and she was never refuted. With no power cut, all three are flagged after 2.2 s. Before five such witnesses it took 17 s. A lone liar was still caught in time.

**Cause, as read.** `begin_probation` sets `probation_sum` to 0.99, which caps the trust at a half and drains slowly. `is_witnessed` and `is_outnumbered` want 60% of the trust, so four at 0.5 don't outnumber two at 0.9.

**Test.** `test_four_whose_probation_is_over_convict_three_inventors` in `tests/live/test_open_probation.py`. It is expected to fail, and passes with no power cut.
