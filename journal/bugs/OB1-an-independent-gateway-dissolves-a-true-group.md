# OB1: `gateways add --independent` dissolves a group that `enrol` gave

Found by a tester of the operator's tools. It takes only plain use.

**Promise.** What only one group reports is never verified (docs/promises.md). With `--independent`, vehicles "keep their own groups" (its help). A group changes only by `rekey`, and a blank cell changes nothing (docs/deploying.md).

**How it showed.** Six buses are enrolled in the group `transit`. `gateways add` lists them with blank groups, says that they are one witness, and suggests `--independent`. Run again with that, it exits with 0 and says
"each of the group that it is enrolled in". But each is now in no group, also when it uses its own key, and they verify each other's objects. A trial of `transit` is left with no vehicles.

**Control.** With `--independent` from the first `add`, they keep their group, and nothing is verified.

**Cause.** `group_for` in `binding/gateways.cpp` takes the vehicles' own group for the gateway's. `enrol` there later clears any group that equals the gateway's old one. Nothing records whether the gateway gave it. From the code, `--group OTHER` moves them the same way.

**Fix.** The history shows whether a vehicle's group came with a change of that gateway. Only such a group is the gateway's to change.

**Test.** `test_one_group_verifies_nothing_once_its_gateway_is_independent`, in `tests/live/test_open_operators_tools.py`.
