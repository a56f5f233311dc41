# CR3: a lost home still frees a confirmed liar, with no alarm

Found by a tester of the fixes to records. It is what the fix of [AO1](AO1-a-confirmed-flag-outlives-its-dossier.md) leaves.

**Promise.** A loss "raises an alarm if any other node knew of" the commits, and a flag that another region has on record is put back before its vehicle gets weight again. A confirmed flag is never worked off.

**How it showed.** A flag is raised and confirmed in r0, which loses nothing. The vehicle parks, its home r4 goes back to a backup, and it starts again in r3. In each case the list says confirmed, and `status` has no alarm.

| the home | what happens |
| --- | --- |
| Four nodes are gone, and the fifth has a backup from before the flag. Three of r0's nodes are off during `vouch --region r4`. | The vouch exits with 0, and says that r0 did not answer. r0 returns, and later vouches mend nothing. The vehicle has 0.9. |
| All five disks are restored from before the flag. | The region serves by itself, and `vouch` says that there is nothing to vouch for. The vehicle has 0.9, as it did before the fix. |
| Four nodes are gone, and the fifth has a backup from between the flag and its confirmation. | The vouch exits with 0. The dossier has the flag, but it is not held. Ten minutes later it is worked off, and the vehicle has 0.9. |

**Controls.** With r0 up during the vouch, or with the third case's backup from before the flag, the vehicle has 0.2 and a held flag.

**Cause.** Flags are put back once, by the command, and only for the homes that it restarts. No mark stays with a home for which that failed, and nothing compares the archives with a home that came back by itself.
`with_lost_flags` and `put_back` skip any serial that the dossier knows of, so they restore no hold or confirmation.

**To repeat.** Found twelve nodes on twelve regions. Take a vehicle whose home shares no node with r0, and copy the home's `data` folders while its nodes are paused. Have it flagged in r0, confirm that, and wait 13 s for it to park.
Restore as in the table, vouch, and play it in a region that is not r0's neighbour.

**First fix.** `vouch` puts a lost hold or confirmation back too, which mends the third case, and `vouch --all-stuck` with nothing to vouch for puts back the flags of every home. Until an operator ran it, nothing showed the loss.

**Fix.** After a takeover on restarted disks or on a vouch, a region [cross-checks](../../docs/architecture.md#custody) with every other. A flag is committed with its dossier, so with sound disks no archive
knows of a serial, hold or confirmation that the dossier lacks. One that does is taken to be behind: it has no weight, the alarm names it, and restoring it puts its flags back and skips the serials that it may have used.
That also ends the reuse of flag ids after such a restore. The check survives takeovers, and follows a dossier that has moved. After a loss that an operator has accepted, only open flags count.

**The same mistake elsewhere.** A region that went back to when it held a dossier never asked the home again, and gave weight from that copy. It now asks. One that had forgotten transfers found out only at the next transfer
with the same region, and now finds out from the answer. `vouch` exited with 0 when it could not put flags back, and now exits with 1.

| option | verdict |
| --- | --- |
| give no weight from a restarted home until every region has answered | Not built. After a power cut, one stuck region would keep weight from every vehicle that starts up |
| note in the record that a check is due | Not built. A plain restart would change the record, which brings back [AO5](AO5-returning-nodes-serve-from-before-a-vouch.md)'s false alarm. The lineage says when one is due, and working state when it is done |
| ask every region in a new city too | Tried. The median node of 120 had 117 links, where `LargeCity` allows 55. Asking twelve gave 64. A new city of over 16 regions now asks only at a sign of a past |

**Limits.** A vehicle has the weight of its old dossier until the region with its flag has answered. A flag that was raised in the home itself, and decided nowhere else, is gone with its disks.

**Cost.** After a power cut or an upgrade each leader writes once to every other, and dials only while it is making under two other links. Nothing on a report's path changes.

`spec/custody.pml` has no rollbacks, and stands as it is: the check moves no dossier, and its repeated notices are letters that the model already delivers at any time.

**Tests.** `tests/region/cross_check_test.cpp`, and `test_a_home_whose_disks_all_go_back_frees_no_liar` in `tests/live/test_lost_dossiers.py`. For the first fix, `ADossierThatHasTheFlagGetsOnlyADecisionThatItLacks` in
`tests/console/lost_flags_test.cpp`, and `ALostConfirmationIsPutBackOnce` in `tests/region/decisions_test.cpp`.
Each test of a loss was seen to fail with its fix taken out.
