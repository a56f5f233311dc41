# V20: vehicles stayed with a cut-off node's degraded scenes

Found by a tester of 0.4.0.

- **How it showed:** 17 of 20 vehicles had no trusted scene in 30 s, while their region was served.
- **Cause:** a seed's steering was dropped while any scenes came, so as not to draw a vehicle away from a lone follower.
- **Fix:** the vehicle still keeps its contacts, and asks the other nodes that the seed named, in the seeds' next turns.
- **Test:** `LeavesACutOffNodeForOneThatASeedNames` in tests/client/search_test.cpp.
