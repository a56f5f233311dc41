# GR2: a restored home uses a flag's id again, and clearing the new flag erases a confirmed one

Found by a tester of the fixes to records. It is a gap in the fix of [CR3](CR3-a-lost-home-still-frees-a-confirmed-liar.md).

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

**Fix.** A flag is known by its serial and a mark, which is 32 bits of the time of its raising. Each event names the flags that it took, and the dossier remembers the marks of its latest 16 flags.
So the cross-check finds a flag whose serial the dossier has given again, as it finds any lost one, and `vouch` or a decision puts it back beside the other. While two flags share a serial, each id has its mark as a suffix,
and the id without one is refused, since an operator may have read it when it meant either. Flags that earlier releases raised have no mark. An event that names no flag applies to those alone, by its range of serials as before.

**The same mistake elsewhere.** Clearing a flag with a long id, after an accepted loss, closed every lower serial in the list, including an open flag in a region that was stuck. A region that raised both flags would have stored the
second over the first's evidence. `drive` would have left the second out of its log.

| option | verdict |
| --- | --- |
| skip serials while a cross-check is open | Not built. A home can't tell a restore from a plain restart, so any restart with a region off would give long ids, and change parked records. Clearing the long id would still have closed the confirmed flag |
| refuse to clear a flag while a region is silent | Not built. One stuck region would keep every false flag in the city in force. The two flags would still share an id and a confirmation |
| take any flag that the archives have open, and the dossier has not, for lost | Not built. Regions answer at different times, so a flag that was closed between two answers would come back. The dossier has to know which flags it closed |
| let the older flag keep the plain id | Not built. An operator who had just read the new flag under that id would clear the old one |

**Cost.** A dossier grows by about 5 bytes for each of its latest 16 flags, and a flag, an event and an outcome by 4 to 10. Stored flags and events gain fields, and all that was stored before still opens.
Operators' orders and cross-checks changed their packed layout, which no release has used. A clearing no longer hides an earlier flag whose own closing was lost with a region's disks: that one is listed as open.

**Limits.** A lost flag is not put back if the dossier has raised 16 more since it gave that serial again. It stays in the list.

**Tests.** `ReusedSerialTest` in `tests/region/cross_check_test.cpp`, `tests/console/flag_id_test.cpp`, `AClearTakesOnlyTheFlagsThatItNamesOrElseThoseWithoutAMark` in `tests/console/ledger_test.cpp`, and the recipe above in
`test_clearing_a_flag_that_took_a_lost_ones_number_leaves_the_lost_one`, in `tests/live/test_lost_dossiers.py`, which fails on the program from before the fix. The expected failure asked for two serials. Its successor asks for two keys,
and for both flags to be kept.
