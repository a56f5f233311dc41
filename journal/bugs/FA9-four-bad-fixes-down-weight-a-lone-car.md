# FA9: four bad fixes down-weight a car that has no witness

Found by a tester of honest streets, on 0.6.0.

**How it showed.** A car drives alone. Every 12 s one report is 60 m out, and says so with a `sigma` of 50 m. From the fourth, its trust is 0.3.

**Control.** With errors of 30 m it keeps its trust.

**Cause.** `note_travel` (trust/bearings.cpp) adds 3 s to `lost_s` for each leap, whatever the `sigma`. That drains only while four witnessed objects fit.

**Fix.** A leap that three of its report's sigmas cover is a poor fix. It costs nothing, and nor does the way back, if the vehicle has made no leap for 8 s. Every report is judged as before.
A leap that its report does not own to still counts, and so does one within 8 s of a handoff. Draining `lost_s` with no witness was rejected on paper, since a liar could then mend its record by driving.

**What failed.** The first fix took the poor report's weight and kept the last place. That freed a liar ([SE2](SE2-poor-fixes-free-a-liar.md)), and stranded a car that began at a wrong place ([SE3](SE3-true-fixes-pass-for-poor-ones.md)).

**Tests.** `test_four_bad_fixes_cost_a_lone_car_nothing` in `tests/live/test_open_harm_to_the_honest.py`.
