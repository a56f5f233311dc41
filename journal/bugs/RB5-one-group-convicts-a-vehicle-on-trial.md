# RB5: one group alone can get an honest vehicle on trial flagged

Found by a tester of the core.

**Promise.** Vehicles of one group count as one witness, and it takes two to convict (docs/deploying.md, docs/trust-method.md). Admitting a make clears no flag.

**How it showed.** Two cars of one group omit a real person. One is of an admitted make, and one of a make on trial. The only other car, which is honest and on trial, lists her and is flagged. 4 runs of 4 on three live nodes.

**Control.** If both are of the admitted make, nobody is accused.

**Cause,** from reading the code. A seat's key in tracker/voters.cpp includes the vote's standing, so a group has one seat among witnesses and another among vehicles on trial. `mend_ballot` (fusion/looks.cpp) adds the two ballots together.

**Fix.** A member on trial has no vote on a track on which its group has a witness's.

**Tests.** `test_one_group_convicts_no_vehicle_on_trial` in `tests/live/test_open_flags_and_fleets.py`.
