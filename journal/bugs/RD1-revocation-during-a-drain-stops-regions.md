# RD1: `revoke --node`, without `--force`, still stops regions for good

Found by a tester of the fixes.

**Promise.** `nodes replace` and `revoke` refuse a change that would stop a region, unless given `--force`.

**How it showed.** Four nodes, and no fault: `nodes drain n0`, `revoke --node n3`, and then `revoke --node n1`, repeated until it is no longer refused.
After about 8 s it exits with 0. One or two of six regions then stop with "can't commit without more of n0, n1", and were still stopped 30 s later.
So it was in 6 runs of 6. One command given 8 s after the second does the same, since the guard itself looks for 3 s.

**Control.** With `status --wait` before the last command, it is refused and every region is served.

**0.4.0** has it, and stops all six regions. This is what is left of [M1](m1-guard-counts-two-replicas.md).

**Cause.** `require_dispensable` (src/tools/admin/membership.cpp) counts the roster of the moment, and in it the drained n0, which is about to leave.
Once n3 is dropped, the roster is n0, n1 and n2, which can spare n1. Half a second later the leader makes its next move. From reading, `choose_move`
and `try_change` (src/service/replica) still take the revoked n1 for a member that answers, and drop n0. The next roster is n1 and n2,
which has no quorum, and a change can't be taken back. The guard should count the wanted members too, and a leader should never count a revoked one's vote.

**Fix.** The leader calls the roll before each change: it asks every member afresh, and begins only once a quorum of the next roster has answered.
It used to go by last answers, which are up to 3 s old for a standby, so two standbys that had just been cut off could stop a region in the same way.
A revoked node can't answer, so it needs no rule of its own. The guard asks for a quorum among the present members, and also among those
that the region will have once the cluster file is carried out, leaving out silent nodes that have no seat.

**Cost.** A round trip before each change of membership. A member that dies between its answer and the change's first commit can still stop it.

**Tests.** `ALeaderDropsNoMemberOnTheStrengthOfOneThatHasJustFallenSilent` and `ALeaderDoesNotCountOnStandbysThatItHasNotAskedLately` in
`tests/replica/healing_test.cpp`, `ARegionCannotSpareANodeThatItWillNeedOnceADrainedOneHasLeft` in `tests/admin/survey_test.cpp`, and
`test_a_node_that_will_be_one_of_two_is_not_revoked_while_a_drained_one_leaves` in `tests/live/test_quorum_guards.py`.
