# XV10: `record` writes a few reports twice after a node's pause

Seen by an independent tester.

- **How it showed:** a leader that wakes takes the reports that were waiting in its socket, whose copies its successor had taken.
- **Cause:** `ArrivalOrder` forgot a report when it wrote it, after 3 s.
- **Fix:** it remembers the last 1.8 million, in about 50 MB.
- **Test:** `ACopyThatAPausedLeaderTakesLongAfterIsNotKeptAgain` in tests/console/arrival_order_test.cpp.
