# GD4: a revoked vehicle's objects are published while it warms up

Found by a tester of the gateway's fixes. It is open, and a regression: 0.6.0 passes the same test.

**Promise.** `revoke --vehicle` shuts a vehicle out, and `unbound_senders` limits a gateway's strangers.

**How it showed,** in 3 runs of 3. A gateway's vehicle is revoked, and then sends CPMs that describe no sensors. A person whom only it lists was in published scenes, though `unbound_senders` was 0. In one run with the default limit, that was 24 scenes. If its CPMs describe its sensors, she is in none.

**Cause, from reading.** Since GA4's fix, `Shard::report` gives a newcomer a random unbound id, so no node can tell that it is revoked. It takes none of the room for strangers either. The warm-up comes again after each minute of silence.

**Fix.** With `unbound_senders = 0`, a message in its sender's warm-up is dropped. Otherwise a revoked vehicle gets what any stranger does.

**Test.** `test_a_revoked_vehicle_puts_nothing_in_a_scene` in tests/live/test_open_gateway_fixes.py, which is expected to fail.
