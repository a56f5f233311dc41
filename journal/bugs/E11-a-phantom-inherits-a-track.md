# E11: after an outage, a phantom inherited a vanished car's track

Found by a tester of 0.4.0. A car left while every node was down for 6 s. A phantom in its place began with its id and belief, and the liar kept its weight for 21 s.

**Cause.** Tracks of any age were restored, since the age might be a wrong clock's doing. They also counted as witnessed at the restart, which the judge respects for 20 s.

**Fix.** Tracks that a confirmed clock saved over 2.55 s ago are dropped, if this node's clock is confirmed or the first report bears it out. And whatever the clocks say, a
track that has gone unseen for longer than it would have lasted with no outage no longer counts as witnessed.

The first form dropped them if the node's clock and the report's date each ruled out a short outage. A seed had a node 17 s slow and a vehicle 37 s fast, and lost a belief. The two must now agree.

**Tests.** `tests/region/outage_test.cpp`.
