# CC2: seventeen vehicles without dossiers stop every catch between them

Found by a tester of the fixes for cuts. It is new with the fix of [AC2](AC2-witnesses-whose-dossiers-are-out-of-reach.md).

**The promise.** A steady liar is caught within 3 s. A cut excuses only a lie that the cut-off vehicles could bear out.

**How it showed.** One link is cut, between the leaders of a region that is 1 km long and of another 3 km away. Seventeen vehicles whose home is the far one set out at the two ends of the region,
with a range of 48 m. In the middle, over 400 m from all of them, a lone liar invents a pedestrian among three honest witnesses, who all have weight. It lies for 10 s and is **never flagged**, and keeps a trust of 0.9.
The phantom is never refuted, and a truck that all four list is unverified. It showed in 2 runs of 2. Nothing ends it but the cut's end.

**Controls.** With sixteen such vehicles, or with no cut, the phantom is refuted in 0.2 s and the liar is flagged. So it is with seventeen and the cut, on d552675.

**Cause,** from reading the code. Over `kMostApart` absentees become one disc round them all, with their whole count, even for the region's own use. That used to last for a lease at most. Strangers last as long as their fault,
and a home that is out of reach makes them in every region of the city. The merged disc also goes to the neighbours.

**To repeat it.** `liar_among_witnesses` at 500 m on a straight road, and the seventeen, parked within 70 m of its ends, from a second after the cut.

**Fix.** A region keeps up to 256 discs for itself, and tells its neighbours of 32. Beyond that it joins only those in one cell of a grid, whose cells double from 32 m until few enough are left.

**Cost.** During such a fault a batch is up to about 400 bytes longer, and each check of a place goes through more discs.

**Test.** `StrangersTest.ManyThatAreFarOffOnBothSidesDelayNoCatch`, with 17, 40 and 300.
