# FC4: a map that is published across a cut leaves a new neighbour's scenes unmarked and wrong

Found by a tester of the core, in trying to break [EC1](EC1-two-maps-at-once.md)'s fix.

**The promise.** Within 100 ms, every object of an answered report appears in every other scene that covers it, or that scene is marked truncated. Colluders deceive only where they outnumber the honest witnesses,
and no fault gets an honest vehicle flagged.

**How it showed.** Eleven nodes. `west` and `east` are 4.6 km apart, and the east's five members are cut off together from the other six. `publish --city` gives the west a road that ends 30 m from the east's.
It exits with 0, and says that most replicas of the east have yet to store the file. For as long as the cut lasts:

- A vehicle on the new road lists a pedestrian on the east's road, and is answered. The east's scenes lack her, and are fresh and unmarked: 80 of 80, in two runs.
- Three eastern liars invent a truck that five western vehicles and one eastern one don't see. It is verified in 80 unmarked scenes of 80, and the honest eastern vehicle is flagged for hiding it.
  This also happens if the regions were neighbours before, 1.6 km apart. The scenes are then marked, but the doubt lies on the west's old ground.

**Control.** With the road on the map before the cut, all the east's scenes are marked, the truck is unverified, and nobody is flagged.

**Cause,** from reading. EC1's digest tells a region of another map only in a batch, and none crosses the cut. The east expects reports and votes by its old map. The west serves its new ground at once, and
`would_be_lost_unseen` takes it that every region within 300 m listens. On ground that is new to it, a leader could refuse as `unserved` until the regions in reach have shown the same digest. Or `publish` could refuse a new map while it reaches no majority of some region.

**To repeat.** `west` runs from x = -3,000 to -2,600, `east` from 2,000 to 2,400, and three more regions lie far off. Cut the east's replicas and its vehicles from the rest, and publish `link`, from -2,600 to 1,970.
Report from (1968, 0) with a pedestrian at (2004, 9), and read the scenes of a vehicle at (2200, 0).

**Fix.** `publish` refuses a map with other roads unless every region is served within its reach, or no node runs. `test_new_roads_are_refused_while_a_region_is_out_of_reach` in tests/live/test_membership.py.

That left a cut that begins after the check, and before the region has the file.

**Second fix.** Other roads now take three versions of the cluster file. The first keeps the old map and announces the new roads. Once every region has stored it, the second serves the new map and remembers the old roads.
Once every region has stored that, the third forgets them. So any two regions' maps are each among the two that the other knows of.

A city with two sets of roads gives each region the ground that it has on either. Whom a region listens to, and where it doubts when they are silent, both follow from that ground, so regions' code is unchanged.

| option | verdict |
| --- | --- |
| refuse reports on new ground until the neighbours show the same digest | Not built. Each region must store which have, and vehicles there get nothing meanwhile |
| announce and serve, in two versions | Wrong. A region on the new map would not miss a neighbour that still serves a road which has been retired |
| two versions, and keep the old roads until the next map | It saves a takeover, but former neighbours would mark each other's scenes for good |
| **three versions** | Chosen |

**Cost.** Three takeovers in each region where there was one, for a change of roads alone. The first two files carry both sets of roads.

**Third fix.** Whether a report that lists an object over 300 m away would be lost unseen was still decided by the region's own map. While there are two, it is now decided by each region's ground on both, so such a report is refused until the change is over, unless that region heeds this one. tests/region/far_object_test.cpp shows it.

**Tests.** tests/live/test_new_roads.py stops a region between the check and the publication, by giving the map through a pipe. On 0.5.0 the road is served all the same. Also `OtherRoads`, and
`NewMap.OneThatACutKeepsFromANeighbourLetsNoMinorityThereVerifyAPhantom`, whose regions now get the announcement first.
