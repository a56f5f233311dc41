# RD6: `enrol` still takes a title for the header, if the true one calls the names something else

Found by a tester of the fixes.

**Promise.** `enrol --csv` skips titles, and gives each vehicle the group and make that the list has.

**How it showed.** With `Name:,Spring pilot,` above `plate,group,make`, or above `vehicle id,group,make`, it exits with 0. It enrols a vehicle called "plate", and
reads no group or make, so one firm's buses count as independent witnesses. It shows every time.

**Control.** Without the title the list is refused, since no column is headed "name" or "vehicle".

**0.4.0** has it. This is what is left of [M9](M9-title-taken-for-header.md).

**Cause.** `header_in` (src/tools/admin/fleet_list.cpp) weighs only rows that have a heading for the names. A row with "group" and "make" alone is no rival, so the label stands.

**Fix.** A label is never the header, and a row with two known headings replaces a title even if it has no names. The list is then refused.

**Test.** `FleetList.ATitleDoesNotStandInForAHeaderWithNoNames`, which has the list of the tester's live test.
