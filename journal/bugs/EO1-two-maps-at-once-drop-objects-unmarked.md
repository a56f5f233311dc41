# EO1: while a new map spreads, fresh and unmarked scenes lack objects

**Found by** a tester of the operator's tools.

**How it showed.** Five nodes, each in a network namespace, with 40,000 vehicles enrolled, so the cluster file has 5.4 MB. The link to
the leader of r1 is limited to 10 Mbit/s, and nothing else is wrong. `publish --city` adds a street that joins r0 and ends 20 m from r1's road.
A vehicle on r1's road reports a pedestrian on the new street, and is answered. A vehicle on the new street gets scenes of it that are fresh,
not degraded, not truncated, and lack her: 48 and 75 scenes in two runs, over 7 to 9 s, until r1's leader has the file. With 4,000 vehicles and 3 Mbit/s it
was 2 scenes, and with 40,000 and 100 Mbit/s one. With no limit on the link there were none.

**The promise.** 3: "Within 100 ms it also appears in every other scene that covers it, or that scene is marked truncated."

**Cause.** A leader uses a new map as soon as its own node has the file (`Host::on_cluster`). `Neighbours::share` chooses which regions get a view,
and cuts the view, by the sender's map. A `ViewBatch` doesn't say which map that was, so the neighbour on the old map attests that it has sent everything, and the region on the new map
believes it. The new epoch marks only 250 ms. Any change that widens a region's scenes does this, in either direction: a retired segment widens its neighbours' too.
A batch could carry a digest of its map, and one from another map could count as a gap, and as lacking votes.

**To repeat it.** The map has `south` (r0) along y = 0 and `north` (r1) along y = 400 m. The new one adds `link`, from (250, 0) to (250, 380). One client reports from (250, 100), and another from (250, 400) with
a pedestrian at (250, 375). Enrol 40,000 vehicles, put `tc qdisc add dev PORT root tbf rate 10000kbit burst 8k latency 20ms` on the switch's port
to r1's leader, and publish the map. Count the first client's unmarked scenes of `link` that lack the pedestrian, 150 ms or more after the second was shown her.

**A second way, with no fault.** If the pedestrian's reporter sends once a second, and the map is published just after a report, `link`'s scenes are unmarked and lack her from 0.4 s
after the publication until the next report (5 and 6 scenes in two runs, and none at 10 Hz). The new epoch's marks last for the slowest sender that the region had heard on the
old map, and the neighbour's first batch on the new map is in step, so it notes no gap.

**Fix and tests.** Both ways are [EC1](EC1-two-maps-at-once.md)'s.
