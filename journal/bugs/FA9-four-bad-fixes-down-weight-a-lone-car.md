# FA9: four bad fixes down-weight a car that has no witness

Found by a tester of honest streets, on 0.6.0.

**How it showed.** A car drives alone. Every 12 s one report is 60 m out, and says so with a `sigma` of 50 m. From the fourth, its trust is 0.3.

**Control.** With errors of 30 m it keeps its trust.

**Cause.** `note_travel` (trust/bearings.cpp) adds 3 s to `lost_s` for each leap, whatever the `sigma`. That drains only while four witnessed objects fit.

**Fix.** A leap that three of its report's sigmas cover, to a place that witnesses don't bear out, is a poor fix. That one report has no weight and costs nothing. The dossier's place goes on by the last speed, so the way back is no leap either.
A leap that its report does not own to still counts. Draining `lost_s` with no witness was rejected on paper, since a liar could then mend its record by driving.

**Tests.** `test_four_bad_fixes_cost_a_lone_car_nothing` in `tests/live/test_open_harm_to_the_honest.py`.
