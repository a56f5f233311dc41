# RC1: a correction that a slow uplink has biased spreads to nodes whose clocks are right

Found by a tester of the fixes, by tracing seed 7158 of the fault simulator at d945a29.

**The promise.** Whatever the nodes' clocks say, a scene that is not stale is dated within 75 ms of the truth, plus the radio's delay. A slow network or one node's wrong
clock does not change a scene's time.

**How it showed.** One region's leader has a slow clock, by 0.33 s or by 1 s, and its four vehicles have an uplink of 120 to 125 ms. It corrects its clock to 100 to 106 ms short of the truth. The
other nodes, whose clocks are right, take that time. A vehicle of the next region, with a round trip of 1 to 3 ms, then gets fresh scenes that are dated 105 ms before it sent its report. At 1 or 2 Hz
every scene is, for as long as the uplink is slow. At 10 Hz only the first two are. It showed in 5 runs of 5 in which the slow node was known to lead. 0.4.0 has it too.

**Control.** With every clock right and the same uplink, that vehicle's scenes are dated within 2 ms.

**The seed.** n2's clock jumps by -394 ms behind an uplink of about 135 ms. Its vehicles bound the offset to 260..405 ms, and it takes 280. Four lanes of other nodes, whose clocks are right, move by -116 ms on its word,
and the feed's scenes are fresh and 116 ms early for over 2 s. That is within 75 ms plus the uplink's delay, which every vehicle there had, so the simulator's rule did ask for more than the promise on dates. But the seed had
found this bug. The rule now allows 275 ms in any run that ever had a slow uplink, and can't find it again.

**Cause.** `FleetClock::follow_vehicles` (host/fleet_clock.cpp) guesses that a request spent 20 ms on its way, and counts bounds of up to 150 ms as narrow. So it confirms and attests a time that may be 130 ms
early. The attestation does not carry that width. `follow_leaders` takes it as exact, leaves a right clock for it, and sets `last_proved_`, which stops `is_disputed_by` from marking the scene of a request
that is dated 105 ms after it arrived. One vehicle's own narrow echo holds the clock for only 300 ms against it.

**Fix.** A confirmed clock keeps its margin: how slow and how fast the round trips allow it to be. Each attestation carries that. A node leaves its own time only for a leader's that rules it out,
margin and all, and inherits the margin if it does. Where the margin is over 70 ms, a request that shows such an error gets a stale scene. That holds both ways, since a slow downlink hides a fast clock in the same way.

**Cost.** Two fields in the messages between nodes. On a lane whose radios all take over 70 ms one way, a vehicle's first scene may be stale.

**Tests.** Three in tests/host/fleet_clock_test.cpp, from `AQuickVehicleDisputesAClockThatOnlyASlowRoundTripConfirmed`, and `test_a_corrected_clock_misdates_no_fresh_scene_next_door` in tests/live/test_slow_clocks.py.
