# What judging a report costs

**The problem.** Looks, sight and trust were the largest part of 0.5.0's cost, and the fixes since had added two thirds. The target was 12 µs a report on streets,
20 at the junction, and no more in a packed yard. **It is missed, by three, two and six times.** Streets still cost more than in 0.5.0.

| µs a report | streets | junction | yard |
| --- | --- | --- | --- |
| 0.5.0 | 33 | 50 | 446 |
| before | 56 | 83 | 550 |
| after the first four changes below | 46 | 62 | 403 |
| after all | 38 | 43 | 130 |

**The method.** `perf` sampled `replay` on one core of a Zen 5 that other work overloaded. The figures sum the judge's functions over the second half of a run, since a
newcomer is sampled five times as often. To take out the load, each is scaled so that `scan_objects`, which nothing touched, takes 5 µs. Each is one run, good to about 5%.
The recordings were 15 s of streets.toml and of intersection.toml, and 8 s of yard.toml, or 12 s for the last row. The last row has the tracker's new layout too.

## The roofline

A report on a street has about 80 looks, casts rays at 10 to 15 objects, and walks 56 trees for 6 of them. Fetching 240 cache lines of tracks takes about 1 µs, projecting the boxes 0.4,
the rays 0.6 and the trees 0.9. So this decision rule needs about **3 µs**, by estimate. A bare depth buffer is less because it has one rule and no trees.

## The profile

| µs a report, before and after | streets | yard |
| --- | --- | --- |
| the search for a misfit | 8.5, 2.0 | 200, 26 |
| polls of visibility | 3.0, 0.7 | 7.6, 1.2 |
| wholes and parts | 4.2, 1.6 | 102, 10 |
| filling the looks | 6.2, 4.6 | 40, 13 |
| rays | 2.4, 1.6 | 32, 12 |

The figures before are of whole runs, and are not scaled. Nor are the first four rows below.

## Each change, by the functions that it touches

| change | junction | yard | logs |
| --- | --- | --- | --- |
| Columns of the looks' places, so that a rule reads only an object's neighbours | 16.5 to 9.6 | 152 to 54 | the same |
| A poll is a binary search of vector counts over bytes, in place of 34 histograms | 9.1 to 1.0 | 7.7 to 1.2 | the same |
| Hash tables for the census and the roll | 3.1 to 1.9 | 12.8 to 7.2 | the same |
| Standing views by hash, and looks chosen without branches | 5.8 to 4.1 | 65 to 17 | the same |
| Fit only moves that could win, after a raster of probes | 15.5 to 3.9 | 172 to 54 | see below |
| No turns for a report that fits, and a raster by class | 3.9 to 2.9 | 54 to 26 | see below |
| Boxes in the way found 32 at a time, [scenery](scenery-in-a-crowd.md), a path for agreed boxes, and fetching ahead | 3, together | 114, together | scenery changes a crowd's |

The last row's parts were built at once, and not timed apart. "The same" is to the byte, on those three recordings and on 965 that the live tests replay.

**The misfit.** It ran on a fifth to a third of reports, and in the yard fitted 73 moves each time to find nothing. On the tests' recordings it succeeded 15,407 times. In each of those, some
successful move laid the eight probes at least as closely as they already lay, and the winner was among the closest seven. So a move must now come within 1 of that, and eight are fitted. That left all 965
logs the same, and every count of the four generators.

## What failed, and wrong guesses

- *No search at all for a long report that fits well.* Only 3 of the successes had over 20 sightings and fitted to 0.85. But that is what a yard of even bays gives a vehicle that is one bay out, so it was not built.
- *An exact bound on a move's gain.* Filling a miss earns a bonus, and an honest report has 5 to 10 clear misses, so the bound rules nothing out.
- *Testing all eight probes in the raster without branches* still took 57 µs in the yard. Half of a yard is within reach of something. Dropping moves after each probe, and telling people from vehicles, did better.
- *A quick test that a sighting plainly agrees,* before the search for alterations. It saved about 0.6 µs, and stated every limit twice. It was not kept.
- *Compiling a scalar function for AVX-512 to lose its branches.* g++ kept them. Masks took them out of the bearings, and that gained nothing that could be measured.
- *Scenery on streets,* for what is settled. By count it saves 7% less its own cost, since a few disputes keep most of a street in focus. It was not built.
- **I expected a report that agrees to be the common case. Hardly any does.** An honest one at the junction has five pairs, and a dozen objects in range that fewer than two others see.

## What is left

The profile of a street is now flat. Filling the looks takes 4.6 µs, the trees 1.7 and the rays 1.6, and some fifty functions take under 1.3 each. A look is still a struct of about 180 bytes, which twenty passes read.
To halve the rest, the looks must be columns from the start, with each rule's choice as a mask. That rewrites every rule, and was not begun while those were being changed for mixed fleets. Trees laid out
across lanes might save 1 µs.

## The gate

`bench/instructions/count.py` counts the instructions inside the regions with callgrind. Two runs, on 32 cores and on 2, differed by 0.02%. It includes the first seconds, in which every vehicle is a newcomer,
and it can't see a cache miss.

| instructions a report, for the whole region | street | junction |
| --- | --- | --- |
| 0.5.0 | 340,000 | 596,000 |
| before | 462,000 | 768,000 |
| after | 379,000 | 513,000 |
