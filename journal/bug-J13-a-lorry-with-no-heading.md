# J13: a person behind a lorry with no heading is refuted

Found by a tester of 0.4.0.

**How it showed.** A lorry stood across the road, and no list gave its heading. The person behind it was refuted, and her witness was flagged.

**Cause.** Such a box was laid along the judged vehicle's own heading.

**Fix.** A truck, a bus or a group casts the shadow of a disc. A car does not, so that case is open, and its test is expected to fail. See [Doubt and hearsay](doubt-and-hearsay.md).

**Test.** `test_a_box_with_no_heading_may_lie_across_the_road` in `tests/live/test_doubt.py`.
