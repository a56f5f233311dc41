# EV8: a hider that is enrolled to see all round keeps its weight by listing nothing behind it

Found by a tester of the clients and connectors.

**How it showed.** A vehicle enrolled with `--min-range-m 80 --min-fov-deg 360` claimed 120 degrees, and listed nothing outside them. A truck stood 20 m behind it in the open, before three witnesses.
After 20 s it had a trust of 0.6 and no flag. In four like cases, with a claimed range of 14 m or the truck at 35 m, it had 0.5 after 30 s. If it still lists the three cars behind it, it is flagged in 2.7 s.

**Promise.** docs/detection.md says that an enrolled profile forbids "a vehicle that claims to see less and lists nothing outside that" (D12).

**Cause, from reading.** The profile widens the reach, but the three other misses slow the truck's run (`slowing_of`), whose sum stayed at 0.45. The rule for hiding in bulk counts only objects that were listed before, and the broad score settles at 0.71.

**To repeat.** The liar stands at (0, 0), heading east, and witnesses at (-8, 14), (-28, -12) and (-33, 12). A truck is at (-20, 0), cars at (9, 4) and (12, -4), and a person at (8, -9). The liar lists only the last three.

**Fix.** Other misses slow a run because something unknown may be in the way of them all. A miss that the report's own claim explains is no such sign, so it no longer counts among them
where the vehicle is enrolled to see more than it claims. The truck then convicts in 3 s, behind a false field or a false range.

**Left.** A liar that claims its whole enrolled view, and never lists anything behind it, is slowed as before. A covered sensor sends the same reports.

**Test.** `WhatAnEnrolledVehicleClaimsNotToSeeExcusesNoTruckThere` in tests/trust/findings_test.cpp.
