# GT2: a tram tunnel puts a whole street on another level than its junction, and a hider there goes free

Found by a tester of the tools, in trying to break [EV2](EV2-sumo-tramways-and-footbridges.md)'s fix.

**How it showed.** A SUMO network has a flat junction of four 200 m arms, 30 m above the sea. A tram tunnel passes 10 m under the west arm, 150 m from the junction. The import puts that arm on level 1, and the other three on the ground.
A car on it, 20 m from the junction, hides a truck 38 m ahead that five others list. It is not flagged in the 10 s that it lies.

| network | 0.4.0 | 7015ad8 | b353df3 |
| --- | --- | --- | --- |
| the junction alone | 2.2 s | 2.2 s | 2.2 s |
| with the tram tunnel | 2.2 s | 2.2 s | never |
| at -6 m, with a footbridge at 0 m in that place | 2.2 s | 2.2 s | never |
| with a road tunnel | 2.2 s | never | never |

**Promise.** A vehicle that hides one truck is down-weighted within 3 s (B9).

**Cause.** `level_by_heights` gives a level to a whole edge, and none to the edges that it joins at the same height. It lifts the upper way whenever both lie above zero. Tramways and footbridges now set that off too.

**To repeat.** Give `netconvert --proj.utm` the arms, each way with two lanes, and an edge with `allow="tram"` from (-150, -100, 20) to (-150, 100, 20). Senders stand at (-20, -1.6), (-28, 4.8), (40, 4.8), (30, -4.8), (1.6, -20) and (-1.6, 20),
each facing along its arm, and the truck at (18, 1.6). The first drops it after 4 s. Replay 14 s.

**Fix.** Zero was taken for the ground. `is_lower_sunk` now asks the roads within 200 m that cross nothing, and follows them if they agree by over three to one. Failing that, a road stays on the ground
rather than a path or a tramway, unless it passes over a tramway at zero. Of two roads, one at zero is on the ground, as before.

**Still so.** A level belongs to a whole edge. Where two roads cross with no clear evidence around them, the one nearer to zero is taken for the ground.
So a road tunnel 500 m along an arm of 600 m still raises that arm as far as its junction, and a hider there goes free. `test_a_hider_is_caught_at_a_junction_far_from_a_road_tunnel` in tests/live/test_sumo_import.py was expected to fail.
It passes now that [a view runs on past the end of a level](../an-object-is-on-its-listers-level.md), though the arm is still raised.

**Tried for that.** Raising only the 400 m around the crossing, on a map that was written by hand. The hider at the junction is then caught, but one that looks across the new end of the raised part goes free instead.
Any level has two such ends. Removing them needs heights in the city's format, and in the judge's views.

**Tests.** `SumoLevels.AStreetStaysOnTheGroundThatTheRoadsAroundItAreOn` and the three after it.
