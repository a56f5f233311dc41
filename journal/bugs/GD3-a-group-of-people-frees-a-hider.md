# GD3: a sender that lists a group of people hides a truck elsewhere, and is free

Found by a tester of the gateway's fixes. It was a regression: 0.6.0 passes the same test.

**Promise.** A single-object liar is down-weighted within 3 s.

**How it showed,** in 3 runs of 3. A sender truly lists a small group 10 m ahead. It hides a truck 22 m behind it, which four witnesses list, and had no flag after 7 s. With one person in the group's place, it is flagged.

**Cause, from reading.** VB11's fix takes a group's circle from the sender's ground. A report has one sector about the heading, so a group ahead cuts the range on every bearing to the group's near edge.

**Fix.** The report carries [the ground](GA23-misses-outside-the-sector.md), and its groups beside that. A group excuses only people and riders within its circle.

**Tests.** `DeclaredGround.NoGroupOfPeopleExcusesATruck`, and `test_a_hider_that_lists_a_group_elsewhere_is_flagged` in tests/live/test_open_gateway_fixes.py.
