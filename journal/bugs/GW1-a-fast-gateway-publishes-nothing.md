# GW1: a fast gateway with no senders publishes nothing

**Cause.** A node that hears only a listener, whose requests are dated a second ahead, can't tell whose clock is wrong. It rightly calls its scenes stale. The gateway moved its time only if its senders agreed, and it had none.

| option | why, or why not |
| --- | --- |
| nodes ignore a listener's time | A node with a wrong clock and no vehicles would give misdated scenes as fresh |
| the gateway takes any frame's time | It would repeat one node's wrong clock to it, and so confirm it |
| **it takes the time of most leaders, with its own as one vote** | Chosen, and the only one built. It takes two nodes |

Nodes often share a time server, so two may be wrong together. The time is therefore only set back, and only for the requests. `late_after` is still the earlier of the two clocks' deadlines.

**Left.** With one leader for all its roads, a fast gateway still publishes nothing and calls itself unhealthy. A slow one with no senders is not corrected.

**Tests.** tests/broadcast/leaders_time_test.cpp, and tests/live/test_gateway_clock.py, which now demands the scenes.
