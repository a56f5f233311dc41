# Zones, and rebuilding on any node (Z12, Z13)

## The problem

Placement saw only node ids, and drew standbys by a hash. On the pilot's 120 nodes, 8 of 10 blocks of 12 adjacent nodes each held three members of some
region. A leader also invited only its region's six preferred nodes, so three deaths left a region on three members while 13 nodes were up.

## One measure

A node's **company** is the number of a region's other members that may fail together with it. Taking the node with the least, one at a time, gives
an order of which every prefix is as spread as it can be. So the first three are in three zones, and the first five are 2, 2 and 1. The cluster file, the leader's
order of followers, the contacts that vehicles are given and a vehicle's seeds are all put in that order, and `status` and the metric count by the same function.

Seeds were nearly missed. They were every third node of 24, which is one zone if the zones are dealt in turn.

Standbys avoid the leader's zone where there is a choice, so a takeover has four members to find three in. I did not measure that by itself.

## With no zones

| who is taken to fail together | blocks of 12 ids that stop a region, of 10 | nearest 12 nodes, of 120 places | nearest 24 | nearest 40 |
| --- | --- | --- | --- | --- |
| nobody, as in 0.5.0 | 8 | 85 | 120 | 120 |
| **a node and the quarter of the others that lead the nearest regions** | 0 | 0 | 14 | 118 |

That is the pilot's map. The price is that one node has four active replicas and one has two, where all had three. Cutting the city into made-up zones was not
built, since an outage on a corner of three would take three members. Nor was the farthest node, which would put every standby on the city's edge.
Only the cluster file uses nearness: a replica that is rebuilt beyond the spare goes by a hash.

## Rebuilding

A leader learns who is alive only by inviting, one node every 300 ms. These were weighed, and the last was built.

- **Least company first, strictly.** A dead zone has no company, so all its nodes come first: 12 s a seat with 40 of them, and 100 s with 333.
- **Publishing a new cluster file.** It needs the authority's key, and so an operator.
- **Three of a zone, and then the next zone.** A dead zone costs 0.9 s a seat. A seat may be filled less well than it could be, so the leader goes on inviting any node that
  would spread the region better. Unpreferred nodes get one turn in ten, or a zone that returns would give a third of its seats to nodes that must pass them on.

A sole member still invites only preferred nodes, since those are whom it asks whether its disk is old. The register's rules for a change are as they were.

## Measured

The pilot's map with 1,200 vehicles, 150 of them at the hot spot, whose leader's zone was lost. The machine had 32 cores and a load of 45 to 100 from other work. Each row is one run.
"Later" is the most by which any liar was flagged after the time that it was in a run with no fault.

| fault | nodes, zones | longest gap | fresh | later | five members again | in place after the return |
| --- | --- | --- | --- | --- | --- | --- |
| none, four runs | 12, 3 | 141 to 167 ms | 100% | | | |
| killed for 50 s | 12, 3 | 226 ms | 100% | 0.3 s | 34 s | 6 s |
| paused for 10 s, two runs | 12, 3 | 292, 469 ms | 99.99%, 99.92% | 0.5 s | | 4 s |
| paused for 42 s, at a load of 75 | 12, 3 | 300 ms | 99.99% | not compared | 35 s | 5 s |
| the same, at a load of 96 | 12, 3 | **620 ms** | **99.84%** | 0.1 s | 36 s | 11 s |
| cut off from the other nodes for 10 s | 12, 3 | 387 ms | 99.96% | 0.2 s | | |
| killed for 42 s | 120, 10 | 216 ms | 100% | 0.3 s | 33 s | 3 s |
| paused for 50 s | 120, 10 | 421 ms | 99.97% | 0.1 s | 32 s | 3 s |

The run that missed lost 24 reports at the fault, and 1,100 in the seconds of the rebuilding and of the move back. The same run at a lower load lost none in either. Every region moves
at once, so if that recurs on an idle machine, pace the moves of one node.

**With all 4,000 vehicles the row is not confirmed.** Two pauses gave gaps of 770 and 1,772 ms, with 46 and 45 of 46 liars in time. But the fleet itself sent up to 475 ms late, the
second run missed 7% before its fault, and a run with no fault had a gap of 418 ms. It needs a quiet machine:
`scripts/bench --nodes 12 --zones 3 --duration 75 --zone-at 6 --zone-for 50 --zone-pauses`.

A zone of three that was lost for 10 s left about 30% of a 30 s run's scenes marked truncated, through its members' leases of 8 s. That is the price of stand-ins, and is not changed here.

Of 4,100 seeds of `fault-simulator --zones`, with 3, 4 and 10 zones, fronts and strain, one failed: `--zones 3 --seed 2503` flags an honest car for a phantom cyclist, 9 s into a cut
that had cost one takeover. The simulator gives 15% of reports a cyclist at a random place, and I take it that several fell on one spot. I did not confirm that.

## Wrong guesses

- **The fault gets an honest vehicle flagged.** Two runs with a pause flagged v410, and the first with no fault did not. The next two with no fault did.
- **A cut collapses the cluster.** The first cut gave 31% fresh. My nodes and the fleet were in one session, which Linux gives one share of the cores, and it was as bad before the cut.
- **A seed's refusal makes a vehicle forget its lone follower.** The new placement failed `SeedsDoNotDrawCarsAwayFromALoneFollower`, and ignoring refusals changed nothing. It was a spare's relayed
  scene, which arrives last. With that mended, 12 seeds of 12 miss no report, where 5 had missed two.
- **The test of districts could fail.** It counted by the function under test, and passed with spreading switched off. It now counts by itself.
