# KA1: a gateway confirms its own machine's wrong clock

**Found** by a tester of clocks. With one machine 2 s slow, 200 of 200 scenes were fresh and 2 s out, and the two right nodes took the wrong time.

**Cause.** Any request with no vote confirmed the node's clock by itself, as a listener's did. Its round trip is short, so the margin became narrow, vehicles that disagreed were blamed, and the time was attested to other nodes.

**Fix.** `FleetClock` keeps gateways' votes apart, one for each key. They can confirm a time for the gateways' own sake, but give it no margin. So it is not attested, and a vehicle that disagrees gets stale scenes. That confirmation ends when more groups dissent than the gateways carry.

Comparing the gateway's address with the node's was not built: two containers or virtual machines share a clock and no address.

**Cost.** Where only listeners are heard in a whole city, a leader with a wrong clock is no longer corrected by other leaders, and its scenes are withheld until vehicles come.

**Test.** `GatewaysClockTest.OneThatSharesTheNodesWrongClockProvesNothingToVehiclesOrOtherNodes`.
