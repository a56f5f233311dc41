# AO4: revoking an operator undoes a sound vouch of hers, and every flag since is lost

Found by a tester of the operator's tools. It comes from the fix of [XO1](XO1-a-revoked-operator-vouches.md), which meant to avoid just this.

**Promise.** A vouch loses only "a commit that only the missing disks held". A node that returns afterwards has its own copy set aside (docs/runbook.md). No failure clears a flag.

**How it showed.** Four of five cabinets are lost, and maria, in good standing, vouches. The cluster serves on, and a liar is flagged and confirmed. Later she leaves, and her key is
revoked. The four cabinets are repaired after all, and start while the fifth is down for 3 s. An operator runs `status` meanwhile. When the fifth returns, it undoes the vouch and sets its copy aside.
Every region is back at its state from before the disaster: `flags list` is empty, and the audit has lost the flag, its confirmation and the vouch itself. The alarm is raised, and all that it offers is
to accept the loss. It showed in 3 runs of 3.

**Control.** If another operator is revoked instead, the vouched copy wins, and the confirmed flag stays.

**Cause.** The four elect a leader among themselves, get the newest cluster file from any operator or node, and commit a heartbeat. That sets `served_under_` to the newest version (`Replica::on_append`).
`Replica::is_void` takes that as proof that the region "went on committing" after the revocation, and `Host::was_withdrawn` finds one between the vouch's file and that version. But a quorum that was dead throughout
also gets there, by returning after the revocation. The side that has served for weeks is then the one that is given up.

**To repeat.** On five nodes, each with its own directory: add the operator maria, kill n1 to n4, and `vouch --all-stuck` as maria. Catch a liar and confirm its flag. `revoke --operator maria`.
Stop n0, start the four, and run `status` a few times. Start n0, and list the flags.

**It needs no second fault.** After the vouch, add three nodes, drain the four lost ones, and in time replace n0. Confirm six flags, and revoke maria. Then switch the four on, while every other node is up.
They have no member left to tell them of the newer roster, so they lead at once. Within 5 s every region has undone the vouch, and all six flags are gone. That showed in 3 runs of 3, and the control kept the flags.
Even in the control, the four led from their old state, and every region then raised the alarm and took its vehicles' weight, though nothing had been lost.

**Fix.** The act that revokes an operator records each region's epoch, as the command found it, and a roster names the epoch that its vouch began. A vouch is undone only if the region was found below that.
So one that was in force at the revocation stands, whatever the members that it left behind commit later. No time of day is compared.

**What no design can tell.** If the command reaches only members that the vouch left behind, they look just like a region that a thief's vouch has cut off. That vouch is undone once they commit, with the alarm, and its copy is kept.

**Test.** `test_a_sound_vouch_stands_when_the_lost_nodes_return_after_its_operator_has_left` in `tests/live/test_after_operators.py`.
