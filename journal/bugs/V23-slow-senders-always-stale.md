# V23: vehicles that report at 2 Hz over a slow uplink got only stale scenes

Found by a tester of 0.4.0.

- **How it showed:** with every clock right and 70 ms up, scenes came in 85 ms and none was fresh. At 10 Hz all were.
- **Cause:** a request could say only up to 150 ms of how long it had had the frame that it echoes. Its bounds were then too wide to confirm the node's clock.
- **Fix:** ten spare bits of the frame carry the rest, up to 10 s.
- **Test:** `test_a_slow_sender_on_a_slow_uplink_gets_fresh_scenes` in tests/live/test_client_clock.py, and `ASlowSenderTellsHowLongItHasHadTheSceneThatItEchoes` in tests/client/core_test.cpp.
