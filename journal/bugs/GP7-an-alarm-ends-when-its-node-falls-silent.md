# GP7: an alarm is said to have ended when its node falls silent

Found by a tester of 0.8.0's clients and connectors.

**Promise.** `alarm_ended` says that an alarm is over.

**How it showed.** A node's disk refuses writes, and `events` sends the alarm `disk_failed`. The node is then paused or killed, with its disk unchanged. After 3 s comes `alarm_ended` for the disk, beside the alarm `node_silent`. When a paused node resumes, the disk's alarm is raised anew.

**Cause.** `alarms_in` in events/chronicle.cpp takes what a silent node does not say for all being well. `wrong_clock` reads an offset of 0 for a silent node, and `records_lost` may end likewise. Those two were not tried.

**Fix.** An alarm is raised, over or unknown, and an unknown one stays as it was. `disk_failed` and `wrong_clock` are unknown while their node is silent, `records_lost` while its region has no leader, and `too_many_flags` while any region has none.

**Test.** `test_the_alarm_of_a_failed_disk_lasts_while_its_node_is_silent` in tests/live/test_open_events.py, which fails without the fix. So does `EndsNoAlarmWhileThoseWhoWouldTellOfItAreSilent` in tests/events/relay_test.cpp, for all four.

**Cost.** Such an alarm lasts until its node answers or is removed, or its regions are led again.
