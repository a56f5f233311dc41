# VF14: a standing hider that gives no heading is not flagged

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A sender answers for the ground that its sensors' shapes cover, and a hider is down-weighted within 3 s.

**How it showed.** A standing car describes a sensor that covers 60 m to the east, over 180 degrees, and hides a truck 20 m away in the middle of that. It is flagged in 2.2 s. If it gives its orientation as unavailable, it was not flagged in 7 s, in 6 runs of 6.

**Cause, from reading.** A CPM's shapes are east and north, so the ground is known without a heading. But it travels as rays from the heading, and with none `depth_in` counts only what all rays cover. It is what is left of VC11, whose fix needs the sender to have moved at 5 m/s.

**Fix.** With no heading, a report's rays count from north. It is now the gateway that cuts the ground down to what every ray covers, and only if the sender may have turned since it described its sensors, or has described none.

**Test.** `test_a_standing_hider_that_gives_no_heading_is_flagged` in tests/live/test_open_gateway_headings.py.
