# OH3: `gateways add --independent` dissolves a group that `rekey`, `enrol` or a list has stated since

Found by a tester of the operator's tools. It is what is left of OB1 and OF1, and takes only plain use.

**Promise.** What only one group reports is never verified (docs/promises.md). A group changes only by `rekey`, and a blank cell changes nothing (docs/deploying.md).

**How it showed.** `gateways add transit` lists six buses with blank groups, which gives them the group `transit`. `rekey --csv` then gives each a key of its own, and states the group `transit`.
A later `gateways add --independent`, with the same list, exits with 0. Each bus is now in no group, and they verify each other's objects. The same follows `enrol --csv`, or a second senders' list that states the group.

**Control.** If `enrol` stated the group before the gateway was added, they keep it, and nothing is verified.

**Cause.** `grouped_by` in `binding/gateways.cpp` goes by the first act that gave the present group. A `rekey` that states the same group has the same act as one that states none, and `enrol` and `gateways add` note nothing if the enrolment is unchanged.

**Test.** `test_a_rekeyed_group_verifies_nothing_once_its_gateway_is_independent`, in `tests/live/test_open_operators_repairs.py`.

**Fix.** An `enrol`, a `rekey` or a senders' list that states the group of a vehicle which has it from a gateway notes an act with the ending of OF1, and any such act makes the group the vehicle's own.
The test is now a plain one, and `Restoring.AGroupThatIsStatedAfterAGatewayGaveItOutlastsThatGatewaysIndependence` has all three ways. What 0.6.0 was told in those ways left no trace.
