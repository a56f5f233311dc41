# BC2: reports that a front dropped in overload marked nothing

Suspected by a tester, from reading the code, and shown on the simulated road. It was not tried on real nodes.

**The promise.** A scene is marked truncated for 250 ms after a report is dropped in overload.

**How it showed.** A crowd's front fell 140 ms behind for 100 ms, and dropped its half of the reports. The leader kept up, and marked no scene.

**Cause.** Only a leader's own drops reached its region. A front only counted its drops, and not even that for reports that grew too old while it kept them.

**Fix.** A front tells the leader, at most every 30 ms, and the leader takes that for a gap of its own.

**Test.** `ReportsThatAFrontDropsInOverloadMarkTheLeadersScenes` in tests/faults/crowd_test.cpp.
