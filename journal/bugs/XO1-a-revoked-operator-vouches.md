# XO1: a revoked operator's `vouch` rolls every region back

Found by an independent tester.

**Promise.** `revoke --operator` shuts that operator out, and returns 0 once no region has a quorum without the change. No failure clears a flag.

**How it showed.** One of three nodes is cut off. An operator is revoked, and the command returns 0. Two liars are flagged, and one flag is confirmed.
The revoked operator, on the cut-off node's side, runs `vouch --all-stuck`, which returns 0. When the cut heals, the other two nodes give up their copies for that node's.
`flags list` then says "No flags", and `dossier` says that the liar has never reported. The alarm is raised, and the only way on that it offers is to accept the loss.
The audit shows the vouches under her name, after her revocation. It showed in every run.

**Control.** If she is revoked before the cut, the vouch is refused and the flags stay.

**Cause.** A decision about a flag carries its operator's key to a leader, which checks it. A vouch needs no quorum, so only the node that takes it checks the key, against its own cluster file.
The others then follow any newer roster in `Replica::learn`, though they have stored the revocation of the operator on whose word it was made.
The rule against vouching across a partition binds only operators who are still trusted. A stolen key and one cable are enough to erase every record since the cut began.

**Fix.** A roster names the operator and the cluster file of the vouch that it descends from. Each member stores the file's version under which its region last committed.
If that file had revoked the operator, the vouch came too late: the member objects, and the other side sets its copy aside and goes back to the objector's roster as a blank disk.
It keeps its promise, so the region's epoch rises above the undone one, and frames with it. If the undone side had committed anything, the alarm is raised, and the flags are all there.

| option | verdict |
| --- | --- |
| refuse every vouch of an operator who is now revoked | Not built. It would undo a sound vouch from long ago when an absent member returns |
| refuse the roster, and outbid its generation | Not built. Three members that have restarted need the third to elect anyone |
| **object, and let the other side undo it** | Chosen |

**What no design can do.** Until the cut heals, the cut-off node can't know, and serves on her word. If the region never committed after hearing of the revocation, nothing shows that the vouch came later.

`spec/register.pml` leaves vouching out, and so its undoing too. An undone disk returns as a blank one, which the model covers.

**Tests.** `test_a_revoked_operator_rolls_no_region_back` in `tests/live/test_after_operators.py`, and `AVouchByAnOperatorWhomTheRegionKnewToBeRevokedIsUndone` and
`AVouchStandsThoughItsOperatorIsRevokedLater` in `tests/replica/old_copies_test.cpp`.
