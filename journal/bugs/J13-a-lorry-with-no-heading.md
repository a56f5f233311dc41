# J13: a person behind a lorry with no heading is refuted

Found by a tester of 0.4.0.

**How it showed.** A lorry stood across the road, and no list gave its heading. The person behind it was refuted, and her witness was flagged.

**Cause.** Such a box was laid along the judged vehicle's own heading.

**Fix.** It casts the shadow of a disc, which ends at things that the vehicle sees past it. Cars were left out at first, for what that cost. They now cost about one
point of flatland's phantoms. See [Excuses for a miss](../excuses-for-a-miss.md).

**Test.** `test_a_box_with_no_heading_may_lie_across_the_road` in `tests/live/test_doubt.py`.
