# RB6: a false heading is caught only after 8 s, and some false sizes never

Found by a tester of the core.

**Promise.** A single-object liar is down-weighted within 3 s. A size or heading far from what two witnesses agree on is caught (docs/trust-method.md). docs/detection.md excepts none of these.

**How it showed.** Before three witnesses with exact sensors, a liar turns a standing truck by 90°. It has no flag 4 s later, in 4 runs of 4 on three live nodes. `replay` flags it after 7.9 s.
In `replay` alone, these had no flag in 17 s: a truck turned by 45°, a truck 0.3 m wide, and a person 8 m long.

**Control.** A false length of the same truck is flagged in time.

**Cause,** from reading the code. `kLimitsS` (trust/parameters.h) gives a heading 8 s on purpose, since sensors guess headings. `Finder::find_alterations` (trust/findings.cpp) compares no small object's size.

**Fix, for the heading.** A spotless sensor that gave the witnesses' heading in one report, and one far from it in the next, has the limit of a false size. That does not hold as an object stops, when a heading that is taken from the velocity is lost.

**Left.** A heading that was false from the first report still takes 8 s, since sensors guess headings. So does one from a sensor that slips. A lidar that sees one side of a truck gives it no width, and a group of people is one long box, so those sizes stay free.

**Tests.** `test_a_truck_that_is_turned_across_its_lane_is_caught_in_time` in `tests/live/test_open_flags_and_fleets.py`, and tests/live/test_open_late_liars.py for what is left.
