# GA17: both gateways publish by UDP

**Found** by a tester of gateways. A roadside unit got 101 CPMs in 5 s, for 50.

**Cause.** Turns were taken only through a broker.

**Fix.** They are taken through the segment's leader. The listeners of one unit and road share the high bits of their ids, and ask for `held`, which the leader sets for all but one. A gateway asks only while it gets fresh scenes and can send them. Under a leader of 0.6.0 both publish, as before.

**Cost.** UDP has no receipts, so a gateway whose datagrams vanish on the way keeps its turn. Before, the other's still came.

**Two keys.** Gateways on one machine take turns at a loopback address, whatever their keys. Any other address may be private, and name two units (GD5), so there they must still share a key.

**Test.** `test_one_gateway_sends_to_a_roadside_unit_and_either_can`.

**Still open** for two keys and a unit on another machine, where `test_one_of_two_gateways_sends_to_a_roadside_unit_on_another_machine` is expected to fail. Two sites whose units have one private address give the gateways
the same settings, and taking turns would silence one unit (GD5). Two ways to tell them apart were weighed, and neither was built. A public address names one unit, but few units have one. The next hop's hardware address names a site,
but virtual routers and containers repeat theirs, and a pair with one key behind two routers would stop taking turns.
