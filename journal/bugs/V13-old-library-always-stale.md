# V13: the library of 0.3.0 gets only stale scenes on a slow radio

Found by a tester of 0.4.0.

- **How it showed:** with 63 ms each way and only vehicles of that library, 0 of 240 scenes were fresh.
- **Cause:** that library says nothing of how long it has had the frame that it echoes. Its bounds are 200 ms wide, and can't confirm a node's clock.
- **Fix:** none in the nodes, which would have to call scenes fresh by a clock that may be over 100 ms out. The upgrade steps now say to upgrade that library.
  Its C interface is unchanged, so that takes no rebuild. The present library's share of the cause is [V23](V23-slow-senders-always-stale.md).
- **Why the nodes can't do it:** such a vehicle may have held its frame for anything up to its interval. A right clock behind 63 ms of uplink, and one that is 100 ms slow behind 163 ms, give a node
  the same dates. The echo fits both, with a shorter hold in the second. Only refusing reports, to draw a resend at once, would time that library's round trip, and that code would serve no other.
- **Test:** `test_a_slow_sender_on_a_slow_uplink_gets_fresh_scenes` in tests/live/test_client_clock.py, which is expected to fail with that library.
