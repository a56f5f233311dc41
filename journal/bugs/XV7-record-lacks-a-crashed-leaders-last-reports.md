# XV7: `record` lacks a crashed leader's last reports, and does not say so

Found by an independent tester. It is what is left of [U1](U1-record-loses-reports.md).

- **Promise:** `record` writes accepted reports. "A recorder that falls behind or loses a link says how many reports it lost, and exits with 1."
- **How it shows:** a leader is killed, and another takes over at once. The recording lacks up to a tenth of a second of the reports that it had answered.
  With 40 vehicles and six kills, that was 51 of 15,999. `record` names no loss and no node, and exits with 0.
- **How often:** at most kills of a node that is serving vehicles.
- **Control:** with no kill, or with pauses in place of kills, it has every report that was answered.
- **Cause,** from reading: a lane gathers its feed for up to 100 ms (`kFeedBatchGap` in src/service/node/lane.cpp), after it has answered, and its count dies with it.
  `ReportLosses` doubts a node only if a region went unheard for over 2.5 s.
- **Fix:** `record` names any node that was serving a recorded region when it was last heard, and then stayed silent or restarted, and exits with 1. Sending each report to the recorder before its answer would put the recorder on the report's path, and a lost machine would still take its queue with it. So a recording through a crash now ends with status 1, and `test_a_recording_is_in_order_through_a_failover_and_replays_to_the_same_flags` demands that where it demanded 0.
- **Test:** `test_record_has_or_owns_up_to_each_report_that_a_crashed_leader_answered` in tests/live/test_lost_feed.py.
