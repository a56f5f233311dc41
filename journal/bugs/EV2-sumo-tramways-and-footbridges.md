# EV2: a SUMO network's raised tramways and footbridges are imported with no level

Found by a tester of the clients and connectors.

**How it showed.** `netconvert` made a way 8 m above a street, with `allow="pedestrian"` or `allow="tram"`. `city import` wrote no `harborline_ways`, and gave no warning.
One of four cars below saw a walker on the footbridge. The walker was refuted, and that car was flagged after 2.4 s. With two trams on the viaduct, the trams were refuted and one was flagged.
If the way also allows buses, the same reports refute and flag nothing.

**Promise.** The import keeps "the levels of roads, tramways and footbridges" (docs/file-formats.md, X7), and nobody is blamed for what may be on another level (D15).

**Cause.** `read_sumo` skips every edge that fails `is_road` before it gathers ways. The OpenStreetMap reader has `is_other_way` for these, and the SUMO reader has nothing.

**To repeat.** EV1's network, with sn as `numLanes="1" spreadType="center" allow="pedestrian"`. Senders stand at x = -24, -16, 16 and 24. A person walks north from (0, -8) at 1 m/s,
and only the car at -16 lists her. Replay 12 s.

**Fix.** Every edge that a road user may be on is a way, though only roads are segments. As in OpenStreetMap, railways are left out, and a path counts only above the ground.
A path lifts nothing that passes over it, or a foot tunnel in a town with heights would put its street on a bridge.

**Tests.** `SumoLevels.TramwaysAndFootbridgesHaveALevelAndAreNoSegments`, and the foot tunnel beside it. The tester's footbridge and viaduct now have no flag and nothing refuted.
