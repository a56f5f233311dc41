# GR2: a restored home uses a flag's id again, and clearing the new flag erases a confirmed one

Found by a tester of the fixes to records. It is a gap in the fix of [CR3](bug-CR3-a-lost-home-still-frees-a-confirmed-liar.md).

**Promise.** No failure clears a flag, and one that is on record in another region is put back. "A vehicle whose record may be incomplete gets long flag ids, so that none is used twice" (docs/runbook.md).

**How it showed.** `bus35-1` is raised and confirmed in r0, which loses nothing. The vehicle parks. Three of r0's nodes are switched off, and its home r4 goes back to a backup from before the flag.
The vehicle has its old weight until r0 answers, which is the documented limit. Meanwhile it is flagged in r4, and that flag is also called `bus35-1`. An operator clears it, which exits with 0.
Then r0 returns.

The list has one flag, cleared, and `flags show` gives r4's evidence. The confirmed flag is in neither. The vehicle has 0.9, and is not behind. `vouch --all-stuck` exits with 0 and mends nothing.
r4 raises the alarm for forgotten transfers, which names no vehicle. It showed with all five disks restored, and with a vouch for one old disk.

If the second flag is not cleared, the two are listed as one, with the first's confirmation on the second's evidence.

**Control.** With no second flag, the dossier falls behind when r0 returns, the alarm names it, and the vouch puts the confirmed flag back.

**Cause.** Serials are skipped only once a loss is known. While a cross-check is open, a dossier that it may yet find to be old goes on from its own last serial. `has_lost` and the ledger know a flag by its serial alone,
so they take the two for one, and nothing notices that two regions have each raised it.

**To repeat.** Found twelve nodes on twelve regions, and take a vehicle whose home shares no node with r0. Copy the home's `data` folders while its nodes are paused. Have the vehicle flagged in r0, confirm that, and wait 13 s.
Kill the home's nodes and three of r0's, and start the home's from the copies. Have the vehicle flagged there, by witnesses whose homes are served, and clear that flag. Start r0's nodes, and run `flags list`.

**Still open.** These designs were checked against the code, and none was built.

| option | verdict |
| --- | --- |
| skip serials while a cross-check is open | A home can't tell a restore from a plain restart, so any restart with a region off would give long ids, and change parked records. Nor is it enough: `is_closed` takes a clearing to close every lower serial, so clearing the long id would still close the confirmed flag |
| refuse to clear a flag while a region is silent | One stuck region would keep every false flag in the city in force. The two flags would still share an id and a confirmation |
| know a flag by its serial and the time of its raising, and have a clearing name the flags that it took | This removes the cause. It changes the stored dossier, events, outcomes and the ledger, and needs a rule for the clearings that 0.4.0 stored |

**Test.** `AFlagThatIsRaisedBeforeALateAnswerHasAnIdOfItsOwn` in `tests/region/cross_check_test.cpp` is a strict expected failure.
