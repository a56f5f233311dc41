# EV1: the outer lanes of a SUMO flyover are imported on the ground

Found by a tester of the clients and connectors.

**How it showed.** `netconvert` made a three-lane road 8 m above a street, and `city import` read it. Two cars and a truck queued in its slow lane, with
four cars on the street below. Each listed exactly what was on its own level. In `replay` the real truck and both cars were refuted for 12 s, and
both honest cars were flagged for a phantom truck within 3.2 s. With one or two lanes nothing is refuted or flagged. Four lanes do as three.

**Promise.** A vehicle is not blamed for what may be on another level (D15), and the import keeps the levels of roads (X7).

**Cause.** `read_sumo` takes the edge's `shape` for the road's middle, and its width from OpenStreetMap's tags, or else 7 m. It reads neither the
number of `<lane>`s nor their shapes. By SUMO's default, `spreadType="right"`, the edge's line is the road's left edge. The way reaches 6.5 m, and the third lane's middle is 8 m out.
A `lanes` tag would not mend that from four lanes up, since the way is still centred on the edge.

**To repeat.** Plain nodes w(-200,0,0), e(200,0,0), s(0,-200,8) and n(0,200,8), in degrees, with edges we, ew, and sn with `numLanes="3"`. Run `netconvert --proj.utm`, and import.
At x = 8, heading north, stand senders at y = -20 and 18 and a truck at -8. Below, stand senders at x = -24, -16, 24 and 32, with four parked cars 60 to 70 m off. Replay 12 s.

**Fix.** `lay_over` measures each lane's shape against the edge's line, makes the way as wide as all of them, and shifts it to their middle. That holds for any `spreadType`, for left-hand
traffic and for tunnels. The lanes' own shapes would not do as ways, since they stop short of junctions. Heights were compared only between lines within 3 m, so a street under a viaduct's outer lanes lifted nothing.
They are now compared wherever two ways overlap, unless a slope of 40% explains the rise. Shifted ways no longer share their ends, so short bridges are settled on the edges' own lines.

**Still so.** Heights give a level only to an edge that passes over or under another, and not to the edges that continue it.

**Tests.** `SumoLevels` in tests/importer/sumo_levels_test.cpp. The tester's network now has no flag and nothing refuted.
