# G1: a slow clock behind a slow uplink passed for right

Left open in [0.4.0](../time-of-day.md), and shown by a tester of 0.4.0. A node 0.35 s slow restarted during a 400 ms uplink delay. Fresh scenes were dated early, and had a truck 3.2 m out.

**Cause.** Requests looked prompt, and that confirmed a node's own clock however wide the echo's bounds were. It was thought that the node could not tell. It can't tell which way
the delay lies, but the width shows that there is one.

**Fix.** An echo whose round trip is known to be slow confirms nothing, and a quarter of those keep the clock in doubt. Nor does a leader's bulletin confirm a clock, without a round trip. Until
something has, the feed's scenes are stale, and so is the answer to any request that was dated after it arrived. That covers the time before the first echo.

That left slow senders, whose prompt look could still confirm a clock. [RC3](RC3-an-echo-held-for-150-ms.md) and [RC1](RC1-a-biased-correction-spreads.md) have the rest of the fix.

**Tests.** `TimeOnTheMove.ANodeThatIsAsSlowAsTheUplinkDatesAndPlacesNothingWronglyInAFreshScene`, and `SlowSendersTest`. The simulator now delays the uplink alone, and holds the truck to 3.6 m where it allowed 7.
