# YR1: a vehicle that was enrolled during an outage makes a later command stop every region

Found by an independent tester. It comes from the fix of [RS3](RS3-whole-backup-of-a-sole-member.md).

**Promise.** "A new vehicle can be enrolled at any time, and is listed by the next publication." A vouch restarts a stuck region, and `nodes replace` refuses a change that would stop one.

**How it showed.** Three nodes lose power, and two are gone for good. A vehicle is enrolled meanwhile. n0 starts, the operator vouches, and every region is served.
`nodes replace n1`, the runbook's next step, exits with 0 and stops all six regions: n0 "can't trust its disk until it hears from n1, n2". They wait for another vouch, or for both heirs.
By the code, any other publication does the same.

A cluster of one does it too. A vehicle is enrolled while the node is stopped, and the node is started. The next `nodes add` stops every region until the new machine runs. Both showed in every run.

**Control.** If the vehicle is enrolled before the outage, every region is served on. **0.4.0** serves on in both cases.

**Cause.** `Host::on_cluster` takes a new file for one that was published before the node started, if any of its new acts is dated before that start.
An enrolment that was postponed keeps its own time, and gets the version of the file that lists it at last (`Publication::Publication`), which may be weeks later.
So `Replica::started_from_old_placement` doubts a disk that is current, even one that an operator has just vouched for.

**Fix.** Only an act that adds or restores a node counts. Those are never postponed, and no other can have given the region a second member.

**Test.** The two tests of an enrolment during an outage in `tests/live/test_sole_members.py`.
