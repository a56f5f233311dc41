# XV8: over a slow link `drive`'s log lacks most scenes, and it exits with 0

Found by an independent tester. It is what is left of [V7](V7-feed-lost-in-silence.md).

- **Promise:** a log has a scene for each 100 ms in which a segment had a reporting vehicle. `drive` says how much it lacks, and exits with 1.
- **How it shows:** 80 vehicles of the town drive for a minute. For 50 s of it, `drive`'s link to the node carries only 2 Mbit/s. For 40 s the log has about a quarter of the
  scenes, so it lacks over half of all. `drive` says "100.00% answered fresh" and exits with 0. `check` passes the log.
- **How often:** every time, if the link recovers some seconds before the end.
- **Control:** with no limit on the link, the log has every scene.
- **Cause,** from reading: `Connection::send` drops scenes while 8 MiB wait, and takes some whenever there is room. `FeedGaps` in src/tools/drive/feed_gaps.cpp counts a hole only
  if it lasts over 2 s, and never adds up shorter ones.
- **Fix:** each scene on the feed has a serial number, which also counts the scenes that were due while nobody was subscribed. `drive` counts each that is missing. A first version compared serials within an epoch, and found 24 s missing in a sound run, since followers that answer alone share their leader's epoch. It compares them within a block of frame numbers. One fault test cut `drive` itself off for 4 s, and its log lacked 6 s of three segments, unsaid. Fault tests that cut it from one node for over 3 s without a break now accept its saying so, up to that cut's length for each segment.
- **Second fix:** across a change of leader there is no count, and a hole of up to 2 s passed in silence. One of 1.2 s showed on real nodes, when a leader died behind a cut link. Such holes are now measured
  by the times of the vehicles' answers, to 50 ms. `drive` names each that is over 140 ms, and exits with 1 for one over 0.5 s. It also waits up to 2 s for a feed that is behind at the end.
  A shorter hole is named and does not fail the run, since any crash takes up to 100 ms of unsent scenes with it, and runs that kill a leader have always exited with 0.
  Fault tests that cut links accept its owning up to holes of under 2 s, which they used to pass unseen.
- **Tests:** `test_drive_has_or_owns_up_to_the_scenes_that_a_slow_link_could_not_carry` and `test_drive_owns_up_to_a_second_of_scenes_that_died_with_their_leader` in tests/live/test_lost_feed.py.
