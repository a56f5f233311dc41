# JE6: two liars that came first still stretch a car

Found by a tester of RB7's fix. It is no regression.

**Promise.** Colluders can deceive only where they outnumber the honest witnesses.

**How it showed.** Two list a car as 18 m long. Eight honest cars in a ring of 20 m come 2 s later, and nobody is flagged in the next 10 s.

**Control.** If they say 9 m, both are flagged within 3 s.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** `test_two_that_stretch_a_car_in_a_ring_are_caught` in tests/live/test_open_mended_variants.py.
