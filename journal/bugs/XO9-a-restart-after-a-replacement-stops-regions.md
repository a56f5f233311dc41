# XO9: one restart within 8 s of `nodes replace` stops every region until a vouch

Found by an independent tester.

**Promise.** Killing or restarting a node may delay answers. Three nodes serve on with one down. `status` names the nodes that a region waits for, and says what to do.

**How it showed.** On three nodes, a running n2 is replaced, and its heir is started. Four seconds later n1 crashes and is started again. No region is served from then on, though all three nodes answer.
`status` shows n2 as `up`, and says that the others wait for n2: "start what is down". The n2 that it means is the revoked one. It showed in every run.
`status --wait` had not yet returned 0, so the operator was warned against taking a node away, but a crash does not wait for that.

Larger clusters stopped in the same way in 5 of 14 runs of random faults and operators' commands. In those, two members of a region had been revoked or replaced, without `--force`
and without `status --wait` having returned 0, and another then restarted. In one, a revoked member still had its seat after 29 s.

**Control.** If `status --wait` has returned 0 before the crash, every region is served. **0.4.0** passes the same steps: its heir is seated after 2.4 s, and that of 0.5.0 after 8.3 s.

**Cause.** `choose_move` keeps a silent member for `kSurelySilentAfter`, since it may be answering vehicles alone. That holds even for one that is revoked and has handed over and stopped.
It also waits until all the rest are steady. Until then the region needs the revoked node after a restart, and it can never answer. The advice names nodes by name alone, and an heir has its predecessor's.

**Fix.** A revoked member counts as lost, and leaves at once. The commit that removes it notes that it may still be answering, as a [vouch](L7-two-members-have-no-lease.md) does, so any leader marks
its scenes for the rest of the lease. A leader puts off a planned handover until then. Statuses call such a member "the revoked n2".

**Second fix.** In a cluster of three the revoked member kept its seat until its heir had run for 2 s, however long the heir took to start, and a restart before then needed a `vouch`.
The two that remain need each other for every commit anyway, so the leader now drops the revoked one without waiting. A pair can restart, since each has every commit.
The leader acts as soon as it has the file, and `nodes replace` and `revoke --node` wait up to 3 s for that.

**What is open.** A restart while that command runs, or of a member that was down already, still needs a `vouch`. No design that allows for an old disk can help it. The restarted member and the revoked one may have
committed without the third, and the restarted disk may be an old one that lacks this. The two that are left would see just the same as after a plain restart, and the revoked one can't be asked.

A second reader agrees, once the member is revoked. For one that is still running, the command could take its seat first and revoke it afterwards. That was not built: it needs a new standing in the cluster file, delays the revocation
of a stolen key, and saves only a `vouch`.

**Tests.** `test_a_restart_just_after_a_replacement_stops_no_region_for_good` and `test_a_restart_before_the_heir_runs_stops_no_region` in `tests/live/test_after_operators.py`. In `tests/replica/old_copies_test.cpp`,
`ARevokedMemberGivesUpItsSeatAtOnce...`, `ThreeMembersSurviveARestartBeforeTheHeir...`, and `ThreeMembersSurviveARestartAtTheMoment...`, which is expected to fail.

## Unseat first, and revoke after

`nodes replace` now drains a member that works as one of three, waits until it has no seat, and only then revokes it. Until then it still votes, so another member may restart at any moment. It needed no new standing, and nodes of 0.6.0 do their part.
`test_a_running_member_of_three_has_no_seat_by_the_time_that_it_is_revoked` shows it.

**Cost.** One more version of the cluster file, and the key works until the seats are given up, which waits for the others to have been steady for 2 s. `--force` and `revoke --node` revoke at once, as before.

**Left.** The argument above stands for those two, and for a member that is down already. The expected failure shows that case.
