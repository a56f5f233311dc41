# JE6: two liars that came first still stretch a car

Found by a tester of RB7's fix. It is no regression.

**Promise.** Colluders can deceive only where they outnumber the honest witnesses.

**How it showed.** Two list a car as 18 m long. Eight honest cars in a ring of 20 m come 2 s later, and nobody is flagged in the next 10 s.

**Control.** If they say 9 m, both are flagged within 3 s.

**Cause.** Each box was weighed against the others' mean, and pulled it to the median only while two witnesses kept that mean. As soon as it had left the liars' 18 m, nobody kept it, the pull ended, and it fell back. It swung between 10 and 16 m for good.

**Fix.** Each round already settles the box that most witnesses bear out, for scenes. Where three do, a sighting is now weighed against that box, so the mean reaches it in one round. The pull on sizes is gone.

**What failed.** Letting two do so made a track swing between a lorry and its tractor, where some list it in parts, and an honest witness was flagged.

**Test.** `test_two_that_stretch_a_car_in_a_ring_are_caught` in tests/live/test_open_mended_variants.py.
