# SG4: a slow unbound sender's old word hides a newer one

Found by a tester of the round's fixes, on a node and a gateway. It takes no fault and no liar, and is new with the rumours' words. What a report lists is not where it lists it, in scenes that are not marked (promise 3).

**How it showed.** A sender at 1 Hz lists a standing person, and then one at 10 Hz does too. She runs into the road. For nearly a second the scenes show her standing at the kerb, up to 2 m behind, though nine newer reports have her running.
A car that brakes is shown two or three times over, as its stale word overtakes the new ones.

**Control.** If the fast sender lists her first, or on the program before, she is within 1.2 m throughout.

**Cause,** from reading. A rumour shows `words.front()` until that lapses or another is 2.5 m from it, however old it is, and a first word keeps its place when it is renewed.

**Fix.** A word takes the first's place once it is 200 ms fresher. A liar can so move an unbound sender's object by up to 2.5 m, beyond which the other word leaves and is shown too. A stale word that overtakes a braking car is still shown for a moment, since the fresher ones may be the lie.

**Test.** The fourth of tests/live/test_open_parties.py.
