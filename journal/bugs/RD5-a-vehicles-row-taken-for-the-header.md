# RD5: `enrol` takes a vehicle's row for the header

Found by a tester of the fixes.

**Promise.** `enrol --csv` writes a key for each vehicle of the list, and skips other columns. One bad row enrols nobody.

**How it showed.** Under the header `Name:,Type:` are `pole-1,roadside`, `van-1,vehicle`, `bus-1,bus` and `cab-1,taxi`. `enrol` exits with 0, enrols none of the four,
and enrols two vehicles named "bus" and "taxi". It shows every time.

A sound list is also refused, with "both look like the header", if a quoted note has two known headings between commas, as in `bus-1,Acme,x,"spare, vehicle, group"`.

**Control.** With the header `Name,Type` it enrols the four.

**0.4.0** reads both lists rightly. The fix of [M9](M9-title-taken-for-header.md) brought this in.

**Cause.** In src/tools/admin/fleet_list.cpp, a header whose only known heading has a colon is a label. `header_in` lets any later row with a cell "vehicle" or "name"
replace a label, however many rows lie between, and though it has no more known headings. `Candidate::in` also splits lines with no regard for quotes.

**Fix.** A label is never the header, and is known by a colon on its first cell and not on all. A header is replaced only by a row with more known headings that follows it directly. Quotes count.

**Test.** `FleetList.NoVehiclesRowIsTakenForTheHeader`, which has the lists of the tester's live test.
