# G21: a detector with long ghosts and misses is accused

Found by a review of 0.4.0's figures and code.

**How it showed.** With a second real detector's errors, 59% of honest drives were accused. The test has made-up ghosts, and not that detector's.

**Cause.** A make starts with short limits, and a run nearly as long as a lie teaches nothing.

**Fix.** Still open. Every run that ends without a flag now teaches, and three groups can raise a rate. We lacked the second detector, so we kept PointRCNN's detections down to a score
of 1.5. That accuses 10.9% of drives, and 9.3% once long runs teach. Counting their last seconds three times over gained nothing more. Nine of the 16 left came in the first ten
seconds, before any long ghost had ended.

The test can't pass beside the test of G12. Its first ghost is a car that one exact sensor lists for 4 s among five witnesses, before the make has shown any error. Those are the
reports of a liar, who must be caught in 3 s. Only a model from `calibrate` can tell the two apart.

**Test.** `test_a_make_whose_ghosts_last_for_seconds` in `tests/live/test_open_rates.py`, expected to fail.
