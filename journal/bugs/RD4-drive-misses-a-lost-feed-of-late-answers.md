# RD4: `drive` loses its feed in silence if its vehicles' answers are late

Found by a tester of the fixes.

**Promise.** A log has a scene for each 100 ms of service, and each flag. If the feed is lost while vehicles are served, `drive` says so and exits with 1.

**How it showed.** With `--radio-round-trip-ms 200`, the operator's links are cut after a second, and vehicles go on being answered. The log has 31 of about 680 scenes
and neither of the two flags that the cluster raised. `drive` prints "0 flags" and exits with 0, and `check` passes the log. It showed in every run.

**Control.** With a round trip of 20 ms, it says what the log lacks and exits with 1.

**0.4.0** has it at any round trip. This is what is left of [V7](V7-feed-lost-in-silence.md).

**Cause.** `FeedGaps::on_delivery` (src/tools/drive/feed_gaps.cpp) notes only fresh answers. A stale one names a leader's frame just as well. From reading,
the same holds for `fleet`, and when answers are late because the network or the machine is overloaded, which is when a feed is likeliest to be lost.

**Fix.** Every answer that is not degraded counts, fresh or stale.

**Test.** `test_drive_owns_up_to_a_lost_feed_however_late_the_answers` in `tests/live/test_lost_feed.py`.
