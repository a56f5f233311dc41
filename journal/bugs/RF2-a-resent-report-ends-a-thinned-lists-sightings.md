# RF2: a resent report ends its thinned list's sightings, with no mark

Found by a tester of 0.7.0, in a record of mixed faults. It breaks promise 3 (S7, S24, B7).

**How it showed.** Lone thinned senders pass parked cars, and list each once a second. Now and then all that one of them has listed leaves its scenes until it is listed again, for up to 0.4 s each. The scenes are fresh, and neither degraded nor truncated.
It takes a report that first has no weight, and has weight when the library sends it again. Either of these does that:

- No node has a fault. The sender crosses into another region, and a gap of 40 ms in the downlink takes its answer.
- Every disk stalls for 0.7 s. The degraded answer makes the library resend at once, just as the commit ends.

**Control.** With no gap and no stall, or with no report sent twice, nothing is missing.

**Cause,** from reading. `Visitor::admit` lets such a report in twice. Its age is worked out afresh each time, so the second's instant is as often a little before the first's as after it.
`add_standing_sightings` (fusion/full_list.cpp) returns at once if `step_s < 0`, and `Tracker::update` then replaces the voter's sightings with the few that this report lists.

**Fix.** Standing sightings are carried back by such a step, as they are carried on by any other. The same step comes when alignment finds that a clock's lead has grown.

**Tests.** tests/fusion/resent_test.cpp, and the second of tests/live/test_open_core_faults.py.
