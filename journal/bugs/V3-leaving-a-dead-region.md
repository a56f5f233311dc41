# V3: a vehicle that left a dead region waited long for a scene

Found by a tester of 0.4.0.

- **How it showed:** with a region's three active nodes dead, vehicles that drove into a served one waited up to 35 s and more.
- **Cause:** a node with any replica of the region in a request's header relayed there, whatever the vehicle's place. The client also spent its seeds' turns on the dead, and lost a turn when a fallback's copy had taken the budget.
- **Fix:** only a region's leader and fronts go by the header, and every other node by the place. The client passes over seeds that it is asking anyway, and a seed has the first call on the budget.
- **Test:** `SpendsNoTurnOnSeedsThatAreItsSilentContacts` in tests/client/search_test.cpp, and tests/faults/dead_region_test.cpp.
