# FX4: an honest unit with two poles seems to leap, and loses its weight

Found by a tester of the fixes. It is what [CN2](CN2-parts-are-placed-from-one-position.md)'s fix left.

**How it showed.** A roadside unit's two cameras are 60 m apart, and each sends an SDSM under one date. If they come in either order, or 5% are lost, or one is 60 ms late, its trust is 0.3 from the first second on.

**Cause.** A list had the position of its last part, so the unit seemed to leap between its poles.

**Fix.** Once an enrolled roadside unit's parts have given positions that are apart, `Poles` moves each of its lists to one of them, even a list with a single part. A list that is moved claims no ground, since its shapes count from the other pole.
The position is that of the most south-westerly pole. Keeping the first one heard was the first idea, but two gateways could then keep different ones.
It lapses 5 s after that pole's last part, or after the last list with several positions. So a unit that is moved, or loses a camera, is soon where it says again.

**Test.** `PolesOverTime` in tests/v2x/poles_test.cpp, for SDSMs and CPMs. Two of its four cases fail without the fix, and the others guard its bounds.
In `convert` and `replay` the unit keeps its weight with poles 45, 60 and 150 m apart, whether its parts change order, one is 60 ms late, 5% or 30% are lost, or one pole stops for good.

**Cost.** For those 5 s, a list from another pole alone answers only for the enrolled least range, round the pole that is kept. Each part of such a unit takes a few more geodesic steps.

**Left.** Poles that are over 300 m apart are not brought together.
