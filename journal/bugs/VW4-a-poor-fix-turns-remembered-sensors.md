# VW4: a standing sender with no heading and a poor fix is flagged for the gap between its sensors

Found by a tester of fixes, after 0.6.0. It is no regression.

**Promise.** A sender answers for the ground that its sensors' shapes cover and for no other, and honest vehicles are not flagged.

**How it showed.** VJ7's sender stands, describes its sensors once a second, and has 1 m of independent noise in each fix. It was flagged for a truck at its side. With 0.8 m, or a description in each message, it is not.

**Cause, a guess.** Such noise passes for 5 m/s, so `Motion` gives it a heading, and the sensors that are remembered turn with each new one.

**Fix.** The guess was right. See [A guess is kept as a range](../a-guess-is-a-range.md).

**Tests.** `test_a_standing_sender_with_a_poor_fix_does_not_answer_for_its_side` in tests/live/test_open_ground_edges.py, and tests/v2x/motion_test.cpp.
