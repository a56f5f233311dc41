# RA2: a stopped region frees the liars beside it

Found by a tester of 0.6.0.

**How it showed.** Three of nine nodes were killed, which stopped an empty region. An inventor before three witnesses, 30 m inside the next, had its weight and no flag after 30 s.

**Cause.** A silent region was taken to hold any number of vehicles, anywhere on its ground.

**Fix.** Such a liar [loses its weight](RA6-a-stalling-follower-frees-liars.md) in any case. Each batch of views also says how many witnesses its region has, and a member with no leader tells where up to 64 are that it can't answer.
While every member that answers has no leader, the doubt is of those, of as many more as the last count lacks, of those that have since driven there from here, and of one newcomer. A member or a neighbour of 0.6.0 tells nothing, which leaves any number.

**Cost.** Two members can't tell three dead ones from three that serve beyond a cut ([Z15](Z15-a-stopped-region-frees-liars.md)), and a refused connection is [no proof](H2-a-rejecting-firewall.md).
So three hiders can get an honest vehicle flagged, if its seconders all came after such a cut and neither member hears them. That street sends the very messages of this one. It needs a plot and a coincidence, and this needs one liar.

**Left.** Before only two witnesses, or within sight of the stopped region's vehicles, the liar has no weight and no flag until the region is back.

**Tests.** `StoppedNeighbour` in tests/region/doubt_test.cpp.

The false flags that were left here have since been ended by [one rule](../doubt-ends-by-evidence.md), and their expected failures are plain tests.
