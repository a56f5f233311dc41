# GP6: a bus that sends only CAMs is accused among lists that leave out connected vehicles

Found by a tester of 0.8.0's clients and connectors.

**Promise.** Honest senders are not down-weighted.

**How it showed.** Four witnesses list no connected vehicles, as ETSI allows, and not each other either. A bound bus stands among them and sends CAMs. Its trust falls to 0.4, as `poor_record`, after 56 s in `replay`, and after 80 to 170 s through a gateway.
If it sends lists too, it has 0.6 after a minute. If the witnesses list it, it keeps 0.9. Before two such witnesses that have no other sender in view, it is flagged as a phantom within 10 s, though a ghost there would send the same.

**Cause.** Not traced. Such misses do not refute the bus, but seem still to count against its sender's broad trust, which a sender with no list has nothing else to raise.

**Not fixed.**

**Test.** `test_a_bus_keeps_its_weight_among_lists_that_leave_out_connected_vehicles` in tests/live/test_open_positions_and_ground.py, expected to fail.
