# RL2: a list in three unnumbered parts loses a blind region

A tester's lead from reading, which a developer reproduced in the translator. It was never released.

**How it showed.** A sender splits a list over three or more CPMs with no segment numbers. The first declares a region that it can't see, and the second some other region.
The joined report had the sender's whole sector, so it would answer for what it had said that it could not see.

**Cause.** `latest_heads` kept only the last container of each kind for the next part. That suits parts that repeat each other, and not those that add to each other. The same went for sensors.

**Fix.** It keeps each container that differs from the others, up to 16. Copies are dropped, since a report with over 256 shapes is refused.

**Left.** A list in more than nine parts, each with sensors and regions of its own, still loses the first of them.

**Tests.** `Outlook.EachUnnumberedPartsBlindRegionHoldsForTheWholeList`, which failed without the fix, and `Outlook.ShapesThatEveryPartRepeatsDoNotPileUp`.
