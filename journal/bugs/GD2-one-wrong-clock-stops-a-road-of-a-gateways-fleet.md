# GD2: one node's wrong clock stops its roads, where a gateway carries the fleet

Found by a tester of the gateway's fixes. It was a regression: 0.6.0 passes the same test.

**Promise.** A node whose clock is wrong goes by its vehicles or by other leaders, and a gateway publishes each segment ten times a second.

**How it showed,** in 3 runs of 3. Three nodes each lead a road, and each road has vehicles of one gateway, which was added without `--independent`. One node restarts with a clock 2 s slow, and all other clocks are right. It got its road back, and no whole scene of that road was published. In one run each at 2 s slow and 2 s fast, the road had 0 scenes of 80, where 0.6.0 had 80 and 78, and the gateway named no trouble.

**Cause, from reading.** Since KA1's fix, a time that only gateways confirm is not attested, so the two right leaders say nothing. The gateway's own vote takes three groups, and by default its whole fleet is one. KA1 records this cost only for a city in which nobody but listeners is heard.

**Fix.** Three senders second a gateway's vote, whatever their groups, since each has a clock of its own. A leader with fewer, in a city that has only gateways, was then still not corrected. Letting leaders pass on a gateway's word again would bring back KA1.

**A leader with fewer senders.** The gateway now says in each request whether three of its senders, on any road, date their messages within 150 ms of its clock. That is the same evidence, so it counts as the quorum, for an error of over 300 ms. It is still passed on to no other leader.
A smaller error, on a road with under three senders, still withholds its scenes.

**Test.** `test_one_wrong_clock_in_three_stops_no_road_of_a_gateways_fleet` in tests/live/test_open_gateway_fixes.py.

For what is left, `test_a_small_error_of_its_leaders_clock_stops_no_road_with_one_sender` is expected to fail, with a clock that is 200 ms slow.
