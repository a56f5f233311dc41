# FA9: four bad fixes down-weight a car that has no witness

Found by a tester of honest streets, on 0.6.0.

**How it showed.** A car drives alone. Every 12 s one report is 60 m out, and says so with a `sigma` of 50 m. From the fourth, its trust is 0.3.

**Control.** With errors of 30 m it keeps its trust.

**Cause,** from reading the code. `note_travel` (trust/bearings.cpp) adds 3 s to `lost_s` for each leap, whatever the `sigma`. That drains only while four witnessed objects fit.

**Fix.** None has been tried.

**Tests.** `test_four_bad_fixes_cost_a_lone_car_nothing` in `tests/live/test_open_harm_to_the_honest.py`, expected to fail.
