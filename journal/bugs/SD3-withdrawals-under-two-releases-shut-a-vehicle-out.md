# SD3: withdrawals under two releases shut an honest vehicle out

Found by a tester of OA13's fix. It is a regression: 0.6.0 alone passes the same test.

**Promise.** Going back to 0.6.0 loses nothing (docs/upgrading.md). A withdrawal leaves a vehicle's other pseudonyms, once the gateway has the new bindings (docs/standard-messages.md).

**How it showed.** One spare pseudonym of a vehicle was withdrawn. The cluster went back to 0.6.0, under which a second was, and was upgraded again. The vehicle had weight.
A viewer whose file was from between the two withdrawals then ran `status`, and the vehicle had none. There was no restore. It showed in 3 runs of 3.

In one run of 0.6.0's `bind` against upgraded nodes, that command failed with "in use on 0 of 3 nodes".

**Control.** With this release throughout, the vehicle keeps its weight.

**Cause.** 0.6.0 keeps a withdrawal's `earlier` numbers, and doesn't add the one that it replaces. `knows_withdrawal` in `cluster/revocations.cpp` takes that gap for a lost withdrawal, so the join takes a number above the gateway's.

**Fix.** The list now ends with the number that it is good up to, and begins again if 0.6.0 has gone past that.

**Test.** `test_withdrawals_by_both_releases_leave_a_vehicles_other_pseudonyms` in `tests/live/test_later_acts.py`.
