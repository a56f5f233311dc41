# JE3: a car behind a hoarding is flagged for a truck

Found by a tester of JA2's fix. It is a regression: the program from before that fix passes.

**Promise.** An honest vehicle keeps its weight.

**How it showed.** An unmapped hoarding 4 m from a car hides two people at 9 m and a truck at 24 m. The car is flagged in 2.7 s.

**Control.** With the people at 14 m, it is not.

**Cause,** from reading the code. `may_share_a_cause` wants a person at over half the truck's range, but a near screen hides all ranges.

**Fix.** The range no longer counts.

**Test.** `test_a_car_behind_a_hoarding_is_not_flagged` in tests/live/test_open_trains_and_screens.py.
