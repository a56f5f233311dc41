# After a change of leader, unmarked scenes lack what slow and thinned senders see

Found by a tester of 0.4.0.

**The promise.** An object with too few witnesses is never silently dropped, and stopping a node never makes an answer wrong. Thinned lists and senders at
1 to 5 Hz are understood.

**How it showed.** Ten vehicles report once a second, and each sees a pedestrian of its own. The leader gets SIGTERM and hands over. For 2.6 s, every fresh,
unmarked scene lacks at least one pedestrian. With one thinned sender at 10 Hz, which lists each of ten parked cars once a second, scenes lack cars for
0.6 s. Each showed in 4 runs of 4. SIGKILL was tried once with the thinned sender, and did the same.

**Control.** With no change of leader no scene lacks anything.

**Cause,** from reading the code. Votes are not saved with the tracks, so a restored track has no reporter, and `is_shown` (tracker/scene.cpp) keeps it for only
300 or 600 ms after its last sighting. The marks end after `kIncompleteFor`, 250 ms, which assumes that every vehicle has listed everything again by then.
`Tracker::locate` also takes the lesser of a sender's last two gaps as its interval, so a new leader lets a slow sender's first two votes lapse early.
That should show too when such a sender sets out.

**Fix:** none yet.

**Tests.** The two `..._stays_through_a_handover` tests in tests/live/test_open_core_slow_senders.py.
