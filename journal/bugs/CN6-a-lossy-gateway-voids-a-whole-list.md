# CN6: one gateway's part voids another's whole list

Found by a tester of the clients and connectors, after 0.7.0. It is open.

**How it showed.** Two gateways hear a thinned sender whose lists take two messages. The quicker misses some, and scenes lack cars that the other has heard, unmarked.

**Cause.** `Region::fuse` names a carried report by its date alone, so the whole list is refused as a repeat.

**Fix.** None yet, and that of CN2 does not reach it. A gateway could add a millisecond to the date for each part, so that the fuller list is the later.
But where the lossy gateway is the slower, `Order::admit` would count each of its lists as backdating, and an honest sender would lose its weight. So the order of reports must learn that one may complete another.

**Test.** `AWholeListCountsThoughAnotherGatewayHasSentAPartOfIt` in tests/region/unbound_test.cpp is expected to fail.
