# RC3: an echo that was held for 150 ms confirms a slow clock, and vehicles get fresh scenes 0.33 s early

Found by a tester of the fixes. It is what remains of [G1](G1-a-slow-clock-behind-a-slow-uplink.md), whose entry says that only the feed's scenes can still be misdated.

**The promise.** Whatever the nodes' clocks say, a scene that is not stale is dated within 75 ms of the truth, plus the radio's delay.

**How it showed.** One region's leader restarts with a clock that is 0.33 s slow. Its one vehicle reports at 2 Hz through the present library, over an uplink of 343 ms. A vehicle then sets out in the next
region, whose leader's clock is right. Its round trip is 3 ms, and its first two scenes are fresh and dated 330 ms before it sent its report. After those its own echoes put the clocks right.
It showed in 6 runs of 6. 0.4.0 has it too.

**Control.** With every clock right the scenes are dated rightly. So they are with the slow clock and an uplink of 320 ms, where each echo is held for about 175 ms.

**Cause.** A request can now say how long its echo was held, up to 10 s. But `Request::may_have_waited_longer` (wire/messages.h) still takes exactly 150 ms for an older client's "150 or more", and the present
client sends that for any wait of 150 to 159 ms. `FleetClock::confirms` (host/fleet_clock.cpp) then accepts bounds 345 ms wide, since the request looks prompt. The node attests its time. Nodes with right clocks and no
vehicles take it, and count it as proved by their quick round trip to that node, so `is_disputed_by` does not mark a request that is dated 330 ms after it arrived. That last step is also [RC1's](RC1-a-biased-correction-spreads.md).
By the code, a client that never gives the longer wait does the same at any low rate.

**Fix.** Only a round trip of under 150 ms confirms a clock, and looking prompt never does. The client also tells a wait of 150 to 159 ms as 140, so that its slow round trips put the clock in doubt.

**Cost.** A lane whose vehicles all have an older library and report under about four times a second is confirmed only by other leaders. Without them its scenes are stale on the feed. The vehicles' own stay fresh.

**Tests.** `SlowSendersTest.TheyConfirmNoClockThatIsAsSlowAsTheUplink`, `ClientCore.NoWaitIsTakenForThatOfAClientThatCannotTellALongerOne`, and
`test_a_clock_as_slow_as_the_uplink_misdates_no_fresh_scene` in tests/live/test_slow_clocks.py.
