# CC4: two parked vehicles shield a liar while its leader keeps changing

Found by a tester of the fixes for cuts. It is new with the fix of [AC1](AC1-a-second-leader-forgets-the-absentees.md), and widens [YC2](YC2-a-parking-car-stops-the-judge.md), which takes a crash.

**The promise.** A steady liar is caught within 3 s, even if it changes leader every second.

**How it showed.** Five nodes serve one region. Its leader is stopped with SIGTERM and started again, every 1.5 s, as in a quick rolling restart. Nothing crashes and no link is cut.
Two vehicles with a range of 48 m, 250 m down the road, are switched off just after the first stop. A lone liar among three honest witnesses then invents a pedestrian for 8 s. It is **never flagged**,
and the phantom is never refuted, in 2 runs of 2. So it is with SIGKILL every 2 s. With only three restarts, the catch takes 4.3 s.

**Controls.** If the two go on reporting, it takes 2.6 s. On d552675 it takes 2.5 to 2.6 s, with the same restarts and parking, in 3 runs of 3.

**Cause,** from reading the code. Every takeover counts as a fault for 2.15 s, even a planned one with all members in touch, and `judged_since_` is now handed on while one lasts. So the parked vehicles stay absentees for up to 11.5 s.
Their ranges are not handed on, so each is given 300 m.

**To repeat it.** `liar_among_witnesses` with those restarts. The lie must begin after the second, or its run is already upheld.

**Fix.** Absentees are handed on only while a member may have been answering them, and for no longer than the last leader would have waited. A takeover alone renews nothing.
The dossier now keeps the range that a vehicle showed, so a new leader doesn't assume 300 m.

**Limit.** After a crash, vehicles that park within sight of the lie still count as missing, as in YC2.

**Tests.** `ParkingTest` in tests/region/doubt_test.cpp.
