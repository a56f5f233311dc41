# VF16: the inventor of a vehicle with no details is never flagged

Found by a tester of the gateway's fixes, after 0.6.0. It is open, and a regression: 0.6.0 passes the same test.

**Promise.** A single-object liar is down-weighted within 3 s.

**How it showed.** Five senders' SDSMs say only `vehicle`, with no details. One invents a vehicle in clear view of the other four, and was not flagged in 7 s. With details it is flagged in 2.3 s.

**Cause, from reading.** It came with VF6's fix. Such an object now has the class `unknown` and no size, and so passes for clutter that witnesses need not list, though its sender called it a vehicle.

**Test.** `test_the_inventor_of_a_vehicle_with_no_details_is_flagged` in tests/live/test_open_gateway_long_objects.py, which is expected to fail.
