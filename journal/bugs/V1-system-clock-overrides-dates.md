# V1: a vehicle's system clock overrode the time in its reports

Found by a tester of 0.4.0.

- **How it showed:** four vehicles dated their reports rightly, with system clocks 2 s out. At +2 s a fifth was refused as late, and at -2 s it had fresh scenes dated 2 s early.
- **Cause:** a node took the fleet's time from the stamp on each request, which is the system clock's, and aged reports by their own dates.
- **Fix:** `host/testimony.h` weighs the stamp against the date. Only a vehicle whose two clocks agree may move a node's clock. If they disagree and the date fits the node's clock, the stamp is set aside. The node does this, so it mends every released library.
- **Test:** tests/live/test_client_clock.py, and tests/host/testimony_test.cpp.

Stamping requests with the report's date was rejected on paper: a fleet that takes 200 ms to make its lists would set every node back by that.

Two cases can't be told apart: system clocks that are 0.15 to 0.5 s fast, and a slow node with vehicles that take that long to send. Neither
moves the node, and its scenes are stale until another vehicle or leader confirms its clock. Below 0.15 s the stamp is believed.
A fleet with no right system clock can't correct a wrong node.
