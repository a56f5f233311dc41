# CN1: mending a gateway's clock sets every node wrong

Found by a tester of the clients and connectors, after 0.7.0.

**How it showed.** NTP mends a gateway that was 3 s fast. All three nodes went 3 s slow, every message was refused as early, and a person was missing from all 100 scenes, unmarked.
It is a race: 0.8.0 passed one run and failed the next.

**Cause.** A gateway tells the nodes when three senders bear out its stamp, and they then follow it. `Seconders` compared the senders' dates with the raw clock, which was now right.
The listeners stamped by that clock and the shards' correction, which was now 3 s wrong.

**Fix.** `Seconders` keeps each sender's time against the monotonic clock, and `bear_out` compares that with the very stamp that is sent. This also covers a clock that steps after they were heard.

**Test.** tests/broadcast/seconders_test.cpp, which fails without the comparison.

**Cost.** None.
