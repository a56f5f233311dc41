# GA3: a sender is flagged for a truck in its declared blind region

**Found** by a tester of gateways. It was flagged after 2.2 to 2.7 s.

**Cause.** The ground was sampled every 8 m, so a small region was overlooked. A large one shortened the range, but the judge widened that again by what the sender listed on other bearings.

**Fix.** Each ray is now cut exactly by each shape, and a region that lies between two rays shortens both. That also ends the search's cost of 82 passes over up to 16,384 corners, by which one sender could hold up its shard. For the judge, see [GA5](GA5-flagged-outside-its-sensors.md).

**Test.** `Outlook.ASectorHoldsNoBlindRegionHoweverSmall`.
