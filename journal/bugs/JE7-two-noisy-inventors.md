# JE7: two noisy inventors of a car go free

Found by a tester of NA7's fix. It is no regression.

**Promise.** Colluders can deceive only where they outnumber the honest witnesses.

**How it showed.** Two invent a car before three witnesses at 28 m. With 0.25 m of noise on all sensors, neither is flagged in 8 s.

**Control.** With 0.08 m, both are flagged in 2.4 s.

**Cause.** `refusal_of` summed all misses only against an exact sensor, and a liar chooses its own noise.

**Fix.** Two that more good views outvote face the sum of those, as three always did.

**Test.** `test_two_noisy_inventors_of_a_car_are_caught` in tests/live/test_open_mended_variants.py.
