# VC6: after a turn, a sender that gives a perception region hides freely

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A hider is caught within 3 s, and a perception region adds to the ground that its sender answers for.

**How it showed.** A car describes a front sensor of 120 degrees once a second, and gives one small perception region of 90% in each CPM. After a left turn of 90 degrees it hid a truck 20 m ahead for 20 s with no flag, in 4 runs of 4. With no turn, or no region, it is flagged in 2.2 s.

**Cause, from reading.** `read_sensors` skips the search if the sensors have only turned, so `vista_->sector.heading_deg` keeps the heading of the first search. In the nine messages of ten that describe no sensors, `read_regions` lays that sector out on the old heading and searches about the new one, which gives no range. A listed group of people takes the same path.

**Fix.** A vehicle's remembered sector is laid out about its present heading.

**Test.** `test_a_hider_that_has_turned_and_gives_a_perception_region_is_flagged` in tests/live/test_open_gateway_lists.py.
