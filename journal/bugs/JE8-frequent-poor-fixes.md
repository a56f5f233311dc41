# JE8: poor fixes 6 s apart down-weight an honest lone car

Found by a tester of SE2's fix. It is no regression.

**Promise.** An honest vehicle keeps its weight.

**How it showed.** One fix in 6 s is 60 m out, and says so. The car is down-weighted at the fourth.

**Control.** With one in 12 s, it keeps its weight.

**Cause.** From reading the code, `forgive_leap` resets `steady_s` at every leap, so it then forgives none.

**Fix.** A leap costs nothing if three sigmas of the report at either end cover it, however often that happens. The report that leaps is judged, and has no weight.
The limit of one in 8 s guarded little, since any vehicle may already step 47 m in each report.

**Test.** `test_a_poor_fix_every_six_seconds_costs_a_lone_car_nothing` in tests/live/test_open_mended_variants.py.
