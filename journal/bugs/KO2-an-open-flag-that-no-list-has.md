# KO2: a vehicle keeps an open flag that no list has

Found by a tester of the operator's tools.

**Promise.** `flags list --held` lists the flags that wait for an operator, and a flag's id is found with `flags list --vehicle` (docs/runbook.md). "`dossier` shows a vehicle's open flags however old they are" (docs/console.md).

**How it showed.** A vehicle is flagged in r3 and drives to r2, where the flag is confirmed. Then r3's disks go back to a backup from before the flag, and the operator runs `vouch --all-stuck`.
The dossier lost nothing, so the vehicle keeps 0.2 and its flag. But `flags list --vehicle` says "No flags", `flags show` says that there is no such flag, and `flags clear --vehicle` matches nothing and exits with 0.
The alarm names no vehicle. `dossier` gives a count of flags and no id, and the console decides only listed flags. It showed in 2 runs of 2.

A random test of restores met it with a dossier that was also behind. `dossier --restore` then says "it has open flags. Clearing them restores it too", while the list has none, so the alarm goes on naming it.
An id can be guessed, unless it is a long one, or read from the audit if the flag has an event elsewhere.

**Control.** With r3's disks left alone, the flag is listed as confirmed.

**Cause.** The ledger is made of the archives' flag records alone, and `Presenter::dossier` prints no serials. Flags are put back from an archive into a dossier, and never the other way.
Printing the ids of a dossier's open flags would let an operator decide them.

**To repeat.** Found twelve nodes on twelve regions. Copy the `data` of a region's five nodes while they are paused, and have a vehicle of another home flagged there. Play it in its home, restore the copies, and list its flags.

**Partial fix.** `dossier` and the console's page for a vehicle give the ids of its open flags, and `flags clear`, `hold` and `confirm` take those without a record. So the flag can be decided, and the vehicle restored.

**Still open.** The lists lack the flag. None of these was built.

| option | verdict |
| --- | --- |
| make a listed flag from its events | It would have no place, kind or witnesses, which the list, the map and the filters all need. A flag with no event elsewhere would still be missing |
| have each region list the open flags of the dossiers that it holds or has parked | This removes the cause. It needs the same flag without a place, and a home would read every parked dossier each time that the console asks |

**Tests.** `ADossierGivesIdsThatMeanItsOpenFlagsThoughNoRegionListsThem` in `tests/console/flag_id_test.cpp`. `AConfirmedFlagIsListedThoughTheRegionThatRaisedItHasLostItsRecord` in `tests/console/ledger_test.cpp` is a strict expected failure.

## Mostly fixed in 0.7.0

A flag with no record is now listed, with `null` for its time, kind and place, if a decision about it is on record, its vehicle is driving, or its vehicle was erased and admitted again. Each holder counts its dossiers' open flags, and the list
asks for a dossier whose count is higher than its own. The expected failure passes, and `test_a_driving_vehicles_flag_is_listed_though_its_record_is_lost` in `tests/live/test_open_records.py` is new.

**Left.** A parked vehicle's flag that nobody has decided is missing until it drives again. An index of parked flags would mend that, but would lack those that 0.6.0 parked.

**A fault of the first fix.** `join` dropped the holders' counts. The new test passed on some runs all the same, and failed in the first full one. Why it had passed was not traced.

## The parked ones

A parked dossier's stub now has the count of its open flags, and a home gives those counts as a holder does. A node makes its stubs as it starts, so dossiers that 0.6.0 parked are counted too, no format changes, and a list reads no disk.
`test_a_parked_vehicles_flag_is_listed_though_its_record_is_lost` and `ParkedFlags.AreCountedWithoutTheDisk` show it.
