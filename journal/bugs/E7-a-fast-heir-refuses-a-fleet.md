# E7: a leader 1 s fast refused every report of a one-group fleet

Found by a tester of 0.4.0. Six buses of one group were refused as `late` for as long as the heir led.

**Cause.** Reports are late at 0.5 s. One group can't move a clock, and a bulletin, which echoes nothing, showed a clock to be fast only beyond 1.5 s.

**Fix.** The round trip that renews a [lease](E1-a-cut-off-node-answers-for-ever.md) carries the leader's time, and bounds it on both sides. A standby makes one too while its clock
is unconfirmed or disagrees. A node that nobody can correct now accepts a report whose echo rules out its unconfirmed clock. It ages the report by the vehicle's clock, and marks the scene stale.

Letting one group move the clock was not built: it would be attested, and spread to other nodes.

**Cost.** A lone vehicle with a slow clock gets stale scenes from a node whose clock is unconfirmed, where it was refused as `late`.

**Tests.** `TimeOfASmallFleet`.
