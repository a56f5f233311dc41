# YC0: with no fault, handovers for load marked the neighbours' scenes

Found by the benchmark on 120 nodes: 0.15 to 1.36% of scenes were truncated after the warm-up, where the target is 0.1%.

**Causes,** from logging each mark. Nearly all came with a planned handover, which should mark only its own region. Each one that went wrong marked up to 16 neighbours, where before [RC2](RC2-a-yard-beyond-the-next-road.md) it was 7.

- In about half of them the successor's first batch overtook the old leader's last, since the old leader is the busier. The neighbour took that for a crash.
- A vehicle at 10 Hz passed for a slow sender, so the handover was taken to lose standing sightings. A neighbour's vehicle that had gone out of view counted as overdue. And the gaps between a vehicle's views, which come only while it sees
  into the region, were taken for its rate when it drove in.

**Fix.** A neighbour waits up to 100 ms for the last batch. It takes no attestation from the successor meanwhile, so its scenes are whole only as far as the old leader vouched. Only a region's own vehicles can be overdue,
and one that drives in keeps the rate that its last holder gave.

**The rest.** That left 0.16 to 0.27% in six runs, where 0.4.0 has none. We suspected moves for load, the 16 neighbours and slow commits, and counted the marks by cause. It was none of those.
Of the marks, 80 to 90% were a new leader's own, and nearly all lay in one burst of 5 to 12 handovers, 15 s after the nodes had started.

Since RC2 a node draws the ground of about a hundred regions at its start, which takes 90 ms. It did that while it already served, so a lane that won a region waited for the drawing, fell silent and was deposed.
A region whose leader proves only to have been busy is handed back after 15 s, and by then it has traffic.

**Fix.** At first a node finished drawing before it listened. A reviewer found that this takes a second where four nodes hold 167 regions, so that nodes which crashed in quick succession lost their quorums.
Now a node follows and votes at once, and stands for no election until it has drawn. The table is of the first form.

| 120 nodes | 0.4.0 | before | after |
| --- | --- | --- | --- |
| leaders deposed during `up`, on four busy cores | 2 and 3 | 56 to 64 | 0 and 1 |
| scenes marked after the warm-up, six runs on 32 cores | 0 | 0.16 to 0.27% | 0, but for one run with 0.01% |

The runs after also had [BC1's](BC1-slow-disks-mark-scenes.md) fix.

**Tests.** tests/live/test_start.py and tests/region/handover_test.cpp. Only the benchmark shows the rate. A test that was expected to fail asked for no mark though a successor went unheard for 120 ms.
It may have answered reports for that long, so the mark is right, and the test now demands it, and its end.
