# YC0: with no fault, handovers for load marked the neighbours' scenes

Found by the benchmark on 120 nodes: 0.15 to 1.36% of scenes were truncated after the warm-up, where the target is 0.1%.

**Causes,** from logging each mark. Nearly all came with a planned handover, which should mark only its own region. Each one that went wrong marked up to 16 neighbours, where before [RC2](bug-RC2-a-yard-beyond-the-next-road.md) it was 7.

- In about half of them the successor's first batch overtook the old leader's last, since the old leader is the busier. The neighbour took that for a crash.
- A vehicle at 10 Hz passed for a slow sender, so the handover was taken to lose standing sightings. A neighbour's vehicle that had gone out of view counted as overdue. And the gaps between a vehicle's views, which come only while it sees
  into the region, were taken for its rate when it drove in.

**Fix.** A neighbour waits up to 100 ms for the last batch. It takes no attestation from the successor meanwhile, so its scenes are whole only as far as the old leader vouched. Only a region's own vehicles can be overdue,
and one that drives in keeps the rate that its last holder gave.

**Still open.** Three runs on a quiet machine then had 0.13 to 0.23% marked after the warm-up, where 0.4.0 has none. Those marks were not counted by cause. The earlier logs show two that remain.
Some neighbours hear the successor only after the old leader's word has run out, perhaps since it must first make a link to them. And now and then a batch is over 100 ms late. Both reach more regions now that each listens to 16.

**Tests.** tests/region/handover_test.cpp. `TheSuccessorMayHaveToMakeALinkFirst` shows the first of those two, and is expected to fail. Only the benchmark shows the rate.
