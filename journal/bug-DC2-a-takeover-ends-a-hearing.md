# DC2: after a takeover, a phantom is verified before its slow deniers have reported

Found by a tester of the last changes. It is what the fix of [BR1](bug-BR1-a-phantom-is-verified-before-its-deniers-report.md) leaves.

**The promise.** A restart never makes an answer wrong, and colluders deceive only where they outnumber the honest witnesses.

**How it showed.** Three liars at 10 Hz invent a pedestrian before five honest vehicles at 1 Hz, all in one region. The leader is stopped with SIGTERM, or killed, 0.1 to 0.15 s later.
The new leader's fresh scenes show the phantom as verified for about 0.2 s. They are marked truncated, and not degraded. That was so in 6 of 21 tries, and in none of 15 with no fault.

**Cause,** from reading. `Tracker::restore` clears the hearings, and a restored track has nobody yet to speak. The absentees should cover that, but `add_silent` counts a vehicle only once it is overdue.
One that reported just before the takeover has no vote at the new leader, and is not missing either until `kOverdueAfter` has passed. That is safe only for a vehicle at 10 Hz.

**To repeat.** On five nodes, park five honest vehicles within 35 m of a spot, and let them report in the same tenth of each second. Let three fresh vehicles report for 3 s and then all list a pedestrian there.
Stop and start the leader 0.1 s later, and read a liar's scenes. Repeat at random phases: it shows when the honest ones had reported just before the lie.

**Open.** No fix has been tried. `HearingTest.ATakeoverEndsNoHearing` in tests/region/hearing_test.cpp is expected to fail.
