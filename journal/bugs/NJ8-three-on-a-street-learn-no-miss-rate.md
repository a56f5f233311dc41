# NJ8: where only three vehicles meet, sensors that lose people are flagged five times as often

Found by a tester of the judge's last fixes. It is new with the fix of [KV6](KV6-two-vehicles-teach-that-people-are-missed.md).

**Promise.** Benign false flags stay below 2% (B10).

**How it showed.** Fifteen honest vehicles stand in knots of three, each round three people. Every sensor loses each person a fifth of the time, in spells of about 1 s.
Five are flagged for hiding within a minute, in two runs on three nodes, against one before the fix.
In `replay`, 59 of 180 were down-weighted, against 12. With losses of a tenth in spells of 0.5 s, it was 32 against 7.

**Control.** In knots of four it was 24 of 240, against 22.

**Cause,** from reading. `Survey::run` tallies a view only if three others see its object, but two are enough to judge its miss. So in a knot of three no rate is ever learned, and the sensors are judged as if they never missed.

**To repeat.** Stand each three on a ring of 20 m, with the people 7 m from its centre, and the knots 200 m apart. All report at 10 Hz, with noise of 0.1 m.

**Fix.** KV6's fix is undone, since this was the worse bug. The tester's script passes.

**Test.** `Tallies.AreFedWhereOnlyThreeVehiclesMeet` in tests/trust/census_test.cpp, which failed without the fix.
