# OB7: a new map costs the archive reports, and it marks no hole

Found by a tester of the operator's tools.

**Promise.** `archive keep` stores every report, and any time for which it may lack something is a hole (docs/console.md).

**How it showed.** While the archive runs, `publish --city` lengthens a road by 2 km. A vehicle on the new stretch has 60 reports answered. `archive show --reports` gives 16 and exits with 0, though the archive has the scenes.

**Control.** If the map is published before the archive starts, it has all 60.

**Cause.** `Intake::add` in `console/archivist.cpp` files a report by its own copy of the map, which `take` renews only every 5 s. It drops one that is off that map, after counting it as received.
From the code, a report whose place has gone to another region is filed under the old one for as long.

**Test.** `test_the_archive_has_the_reports_on_a_road_that_was_just_lengthened`, in `tests/live/test_open_operators_records.py`.

**Fix.** The five seconds in which the map changed are a hole in every region. The reports are still not kept.
