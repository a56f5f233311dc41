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

**Fix.** A gap now lasts as long as the slowest vehicle lately heard takes to list all that it sees. That time is saved with the tracks and sent with each
batch, so it covers takeovers, lost batches and shed reports alike. After a power cut it is taken to be a thinned list's. Sightings also stand, without
weight, for their sender's latest gap, and for 1.1 s after its first report.

**Cost.** Where there are slow or thinned senders, a gap marks scenes for about 1.3 s rather than 250 ms, and a handover marks the neighbours' too.

**Tests.** tests/region/slow_senders_test.cpp, and the two `..._stays_through_a_handover` tests in tests/live/test_slow_senders.py.
