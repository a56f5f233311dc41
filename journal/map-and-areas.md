# The map: a tangent plane, a grid and rasters

Every report asks which segment it is on, which regions it concerns and which walls are near. Every object of every
frame asks whether it is in a scene, and every logged object is turned back into latitude and longitude. The budget for
a whole report is 50 us, so these had to be tens of nanoseconds to a few hundred.

Figures are from `records_cost_bench` on the pilot's city, on a shared 32-core AMD EPYC virtual machine that was busy at
the time, so they are high rather than low.

## The projection

| option | back to latitude and longitude |
| --- | --- |
| GeographicLib's transverse Mercator (a throwaway loop, not committed) | 660 ns |
| GeographicLib's local Cartesian frame, with the height dropped | 220 ns |

Transverse Mercator is conformal, and gives the angle to true north. The tangent plane is not, but 20 km out its lengths
are wrong by five parts in a million, far below any sensor. It won. It has two traps. Going back needs the height that
was dropped, which a paraboloid gives to under a centimetre at 50 km. And the far side of the Earth lands on the city
itself, so a liar's antipode would have been on a road: such places are now sent far off the map.

Going back was then 5% of a replay. The log's writer now projects six places for a scene, and interpolates the rest to within a
millimetre (ad44d40).

## Areas

A scene holds what belongs to its segment, which is a Voronoi cell of a line, clipped at 1 km, joined with a 50 m margin.
Asking `segment_at` for each object costs 47 ns and doesn't answer the margin. A bitmap of 4 m cells answers both in 2 ns.

The difficulty is building it. Asking `segment_at` for each cell is some 300,000 wide searches for a segment at the
city's edge, and isn't even right, since a thin sliver can miss every cell's centre. A quadtree with the obvious test
(keep a square while two distances differ by less than its diagonal) is right but loose: between two segments in a
straight line, the distances differ so slowly that 1 km out it would overreach by about 100 m. Both were rejected on
paper. What is used bounds one distance below by its tangent plane, and the other above by the distance to a fixed
point. The difference is concave, so four corners decide a square. All 360 of the pilot's areas take 0.24 s, about
0.7 ms each, and a node builds only its own.

A real map showed what the pilot's grid had hidden. Central Helsinki from OpenStreetMap, tiled 36 times into 2,092
regions, has thousands of stretches within 2 km of any street, and every area began by comparing with them all. One took
about 30 ms, on a lane, so leaders missed heartbeats, and each takeover built more areas: three nodes answered 90.5% fresh.
An area is now sought within 125 m first, then 350 m, then 1 km. A line's Voronoi cell is star-shaped about it, so a cell
that doesn't touch the smaller limit is whole. The median region there takes 1.2 ms, and the slowest of 299 took 7 ms.
The same run then answered 99.3% fresh, on a busier machine.

A far larger share still hurts. With 1,444 regions of a 100 m grid on four nodes and four cores, the areas take 3 s of CPU in all, and
the first 3 s of a drive were 82 to 97% fresh. A thread that built a node's areas at its start gave 85 to 100%, in five runs each,
and sparing the quadtree its copies and its needless tests saved a tenth. Neither was kept. With 417 regions on three nodes, three runs
of four were wholly fresh, and the other 99.7%.

`regions_near` needs no raster. A place within r of a vehicle that is d from a road belongs to a line within d + 2r of
the vehicle. For an 80 m sensor that is hardly more than the 160 m that the tracking margin needs anyway. It takes 230 ns.

Indexing the 600 km city takes 6 ms, and its plan is 680 KiB.

## Regions

Greedy growth from seeds along a Hilbert curve gives compact regions with near ids, and is deterministic. It can't
promise a count, though, and the pilot is 240 segments of 250 m that must make exactly 120. So a city file may state its
regions, which also lets an operator split a hot junction by hand (2f96c02).

Those seeds ignored junctions, where traffic queues, and each region with an arm of one fuses all of its traffic. Counting
showed 1.4 views a report in the pilot, whose simulator put every junction's arms in four regions. A junction whose arms end in
mid-block now seeds a region first (33c96d3). One core of a busy machine replayed each recording both ways:

| streets, with no regions stated | regions | views a report | CPU, s |
| --- | --- | --- | --- |
| the pilot's, 5 s | 120 to 101 | 1.08 to 0.65 | 15.1 to 11.8 |
| `streets.toml`, 30 s | 16 | 1.07 to 0.57 | 9.0 to 7.1 |
| `town.toml`, 30 s | 3 to 5 | 0.70 to 0.59 | 1.8 to 1.7 |

Of the scripted liars, 428 of 606 were caught in 3 s before and 428 of 607 after, with 9 and then 6 of 4,510 honest vehicles flagged.
The pilot's scenario is drawn the same way, still in 120 regions. That changes the benchmark, so its figures are given both ways.

The first version numbered the junctions first. A node leads a run of ids, so two of eight nodes had all 30, and the busiest
filled its lane and missed deadlines. Regions are now numbered along the curve after they are made (e13f8ea).
