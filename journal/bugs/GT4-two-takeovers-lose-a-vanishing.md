# GT4: two takeovers in a row lose what a hider listed between them

Found by a tester of the tools, in reading the test that [EV9](EV9-a-takeover-flags-a-car-in-a-queue.md)'s fix changed.

**How it showed.** Five nodes. The leader is killed, a person appears, and a vehicle that reports once a second lists her. The next leader is killed 1.25 or 2.25 s after the first, and the vehicle hides her from then on.
It is never flagged, and keeps a trust of 0.9 through 13 s of lying, in four runs of four. With no kill, only the second, or 5 s between them, it is flagged in 3.5 s. 7015ad8 flags it in 7.5 s, with both kills or none.

**Promise.** No failure raises a vehicle's trust, and a hider is caught even if it changes leader every second (B4, T5, D1).

**Cause.** `Finder::find` notes the last list only while `forgotten_s` is zero. That takes three witnessed reports at any rate, and each takeover begins it again. What the vehicle first lists meanwhile is not in the dossier, so the next leader takes it for never listed.

**To repeat.** The hider stands at (0, 0), the person at (29, 2), and four witnesses at 10 Hz at (20, -14), (36, -10), (30, 16) and (42, 6). All list each other and three parked cars. Kill the leader at 6.25 s, add the person at 6.4 s, and at 7.5 s kill the next and begin hiding.
`Judge.ComesToTheSameTrustThroughTakeoversAtAnyReports` shows it at seed 44, if it begins with empty lists and gives the truck `Before::kUnlisted` until it is first listed.

**Fix.** While the last list is kept for a new leader, what the vehicle newly lists and another sees is added to it.

**Tests.** `TwoTakeovers.FreeNoHiderOfAPersonWhoCameBetweenThem` in tests/fusion/last_list_test.cpp, and the takeover test, which begins with empty lists again. Both failed without the fix.
