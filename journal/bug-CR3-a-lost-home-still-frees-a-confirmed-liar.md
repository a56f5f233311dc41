# CR3: a lost home still frees a confirmed liar, with no alarm

Found by a tester of the fixes to records. It is what the fix of [AO1](bug-AO1-a-confirmed-flag-outlives-its-dossier.md) leaves.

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

**Fix, in part.** A lost hold or confirmation is put back too, which mends the third case. `vouch --all-stuck` with nothing to vouch for now puts back the flags of every home, so it mends the first two when it is run.
A vouch that could not finish says to run it again.

**What is open.** Until an operator does, the vehicle has weight and no alarm says so. It takes a vouch for an old disk while the flag's region is silent, or several old disks at once, and the promises assume neither.
A design exists, and there was no time to build and try it: after a takeover on disks in doubt, a home asks every region for the highest serial of each of its vehicles, and takes a dossier that lacks one to be behind.

**Tests.** `ADossierThatHasTheFlagGetsOnlyADecisionThatItLacks` in `tests/console/lost_flags_test.cpp`, and `ALostConfirmationIsPutBackOnce` in `tests/region/decisions_test.cpp`.
`test_a_home_whose_disks_all_go_back_frees_no_liar` in `tests/live/test_lost_dossiers.py` is expected to fail, and passes with the vouch.
