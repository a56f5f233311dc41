# XV4: `drive` leaves seconds of scenes out of its log after a leader corrects its clock

Found by an independent tester.

- **Promise:** a log has a scene for each 100 ms in which a segment had a reporting vehicle. If it lacks over 2 s, `drive` says so and exits with 1.
- **How it shows:** a node starts with its clock 4 s fast. Its first scenes are dated by that clock and marked stale, and then it takes the fleet's time. Vehicles get fresh
  scenes from then on, but the log has none of them for the next 4 s. `drive` says nothing and exits with 0. With 3 s, `check` passed such a log, having examined 71% of the reports.
- **How often:** every time that a scene is published before the correction.
- **Control:** with a right clock, or one that is 3 s slow, the log has every second that was served.
- **Cause:** `FeedLog::follows_last` in src/tools/drive/feed_log.cpp drops a scene that is dated up to 5 s before the last one, though its frame is higher and the last was stale.
  `FeedGaps` has been told of the scene by then, so it counts no loss.
- **Fix:** only a successor's scenes can have been held up, so only those are dropped for an earlier date, and the last date counts as no later than its scene came. Going by the stale mark was tried, and broke the order of the log after a cut, since a right clock's scenes can be stale too.
- **Test:** `test_the_log_has_every_second_that_a_leader_with_a_fast_clock_served` in tests/live/test_lost_feed.py.
