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

**Fix: none yet.**

**Test.** `test_a_revoked_operator_rolls_no_region_back` in `tests/live/test_open_operators.py`.
