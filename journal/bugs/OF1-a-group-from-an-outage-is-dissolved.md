# OF1: `gateways add --independent` dissolves a group that was enrolled while no node answered

Found by a tester of the operator's tools. It is what is left of OB1, and takes only plain use.

**Promise.** What only one group reports is never verified (docs/promises.md). A new vehicle can be enrolled at any time, a group changes only by `rekey`, and a blank cell changes nothing (docs/deploying.md).

**How it showed.** Six buses are enrolled in the group `transit` before the nodes are started, or while they are down. The next publication is a `gateways add` that lists them with blank groups, and suggests `--independent`.
Run again with that, it exits with 0 and says "each of the group that it is enrolled in". But each is now in no group, also when it uses its own key, and they verify each other's objects. A trial of `transit` no longer covers them.

**Control.** Enrolled while the nodes answer, they keep their group, and nothing is verified.

**Cause.** `grouped_by` in `binding/gateways.cpp` takes a group for the gateway's if its act has the version of a change of that gateway. `Publication` gives postponed acts the version of whichever publication comes next.
A group that the first senders' list stated in its `group` column has that version too, and is lost in the same way when a later list leaves the cell blank.

**Test.** `test_a_group_from_an_outage_verifies_nothing_once_its_gateway_is_independent`, in `tests/live/test_operators_variants.py`, failed without the fix.

**Fix.** An enrolment that goes out with a change of a gateway, in a group that the gateway did not give, says so at the end of its act's detail. That covers postponed enrolments and groups that the list states.
Acts that 0.6.0 wrote have no such ending, and are read as before. Telling them apart by their times or their order was weighed, and neither can tell this release's acts from those.
