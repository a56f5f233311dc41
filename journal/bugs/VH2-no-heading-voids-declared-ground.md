# VH2: a sender that gives no heading answers for ground that it has disowned

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A sender answers for the ground that its sensors' shapes cover and for no other, a blind region takes from that, and near a group that it lists it answers for no person. Honest vehicles are not flagged.

**How it showed.** A standing CPM sender gives its orientation as unavailable. With a heading, none of these happens.

- It is flagged for hiding a truck in the blind region that each of its messages declares (GA3 again).
- With sensors to the north and south, it is flagged for a truck to the east (GA5 again).
- Two such senders list seven people as one group, and the vehicle that lists each of them is flagged for a phantom (VB11 again).

**Cause, from reading.** `reach_of` keeps a partial sector only `if (ahead)`. With no heading it goes on to `field_seen`, which widens the field to all that is listed, at the sector's full range.
`Survey::view_of` falls back on that field wherever the object is off the ground. The sector has a range whenever the ground covers north, which `search` takes for the heading.

**Fix.** A partial sector with no heading lies nowhere, so its sender answers for its declared ground alone. That holds too where witnesses supply a heading, since the sector was not cut about that one.
A sender that is enrolled for a field still answers for what its sightings span, if they fit that field.

**Left.** A sender that may have turned since it described its sensors answers only for what they cover all round. That can be nothing, so such a hider goes free, and such witnesses refute no phantom (VJ1).

**An attempt that failed.** In 769e9cb8 it then answered for what its sightings span. That flagged an honest sender for a gap between its sensors (VJ7), and is undone.

**Tests.** Three in tests/live/test_open_gateway_pacing.py, and `APartialSectorWithNoHeadingIsOnlyAsWideAsItsEnrolledField` in tests/sight/shadows_test.cpp.

**Test of what is left.** `test_a_creeping_hider_with_no_heading_that_described_its_sensors_once_is_flagged` in tests/live/test_open_remainders.py is expected to fail.
