# Clear and unseen ground

## The problem

With no sender in town, every segment went out fresh, unmarked and empty, and a sensor with a range of 0 gave the same scene as one with 80 m. A vehicle could not tell an empty street from an unwatched one.

The aims were: under 0.1% of real objects on clear ground, 80% of the ground that two witnesses see well called clear, a tenth more cost for a report, and 150 bytes for a scene.

## The design

`src/service/clearance` reads the tracker's voters and tracks, and changes nothing. A witness's view is 256 rays of 32 bits, one for each 1.375 m. A table turns that into rows of cells, and tiles of 16 by 16 cells are summed with saturating bit arithmetic.
A report's holder packs its range, field, height and make into eight bytes, the gaze, for those neighbours that ask. So a neighbour's witnesses take the same path as a region's own.

**Why not the judge's horizon?** `sight::Horizon` knows fog and glare, but only where a vehicle is judged, so it would have had to run for every report in case a neighbour asked. It also answers another question: whether one lapse excuses a miss. A research detector
that misses a quarter of the people at 22 m and nine tenths at 40 m needs a rate. So `Keenness` counts what each witness lists and lacks in its plain view, by side and ring, with its make's record as the prior. `sight::Shadows` exposes one box at a time, and has no rays to read cells from.

## What was tried

These are single runs of 20 s, on seeds from 1,010,000, which were used for tuning. Each figure is the percentage of objects on clear ground, and then of well-seen cells that are clear.

| change | raycast, production | simulator, research | mixed fleet, fog | mixed fleet, banks of fog |
| --- | --- | --- | --- | --- |
| geometry alone | 0.006, 90 | 1.03, 66 | 2.11, 80 | 1.83, 80 |
| ground ends where half is lacked, memory of 3 s | 0.006, 87 | 0.04, 29 | 0.04, 65 | 0.28, 68 |
| the same at 65% | 0.006, 89 | 0.12, 42 | 0.08, 72 | 0.68, 74 |
| the second, and seen in two lists running | 0.001, 85 | 0.02, 24 | 0.03, 56 | 0.16, 60 |
| memory of 1 s | 0.007, 88 | 0.05, 30 | 0.02, 64 | 0.14, 69 |
| that, with the make's misses doubled | 0.003, 80 | 0.01, 14 | 0.00, 44 | 0.00, 49 |
| memory of 0.4 s, fading in 1 s | 0.007, 86 | 0.05, 29 | 0.01, 61 | 0.06, 68 |

- I first ended ground where a quarter was lacked. That called only half of the well-seen ground clear, and was hardly safer: a tracker carries a person through most misses.
- Banks of fog wanted a short memory, and not a harsher bar. A vehicle drives into one in a second.
- Nearly all of one generator's 0.21% came from the first 0.3 s, in which its sensors' own trackers had confirmed nothing. A sender now counts after half a second.
- Without a margin round objects, 0.045% stood beside their own boxes on clear ground, for 2 points more of it.
- Flatland seemed to have only 62% clear. Its vehicles overlap at junctions, and those have no weight, so the measure now counts only witnesses with weight.

## Cost

In instructions for a report, with every segment asked for ten times a second. Unasked, it adds 40.

| | street | junction |
| --- | --- | --- |
| no ground | 440,000 | 572,000 |
| scalar rays of 64 bits, for every report | 595,000 | 726,000 |
| rays of 32 bits, eight at once, for every third report | 485,000 | 604,000 |

Looking at every third report changed no figure by over two points. A table for finding tiles, and choosing witnesses without the feed's list, then gave 467,000 against 430,000 on the street, and 589,000 against 558,000 at the junction.
Coding one scene's tiles afresh takes 77,000, which at ten scenes a second is 8,000 for a report. A live node also takes each frame's objects out, and picks tiles for each vehicle. That was not measured.

## On new seeds

docs/detection.md has the table. Every cell is under 0.1% of objects, but 80% clear is reached only with one production make, in two generators of three. Geometry alone reached 80 to 90% when tuning, and each side's record is so short
that chance lacks cost another 5 to 9 points in fine weather. The measure takes a research detector or a radar to see a person well at 40 m, which they don't. The yard's 35% has not been looked into.
The next thing to try is a firmer prior where a make lacks little, with a longer memory for one side that keeps lacking, so that an unmapped wall still shows. Sparse traffic has not been measured.

A witness within a rounding error of a tile's edge wrote one row outside its patch. Reading the code found it, and no run did.

## The wire

A request had no spare bit, and 0.7.0 refuses extra bytes. It does accept a list of signed messages that is empty, so that asks for ground.
A whole street's counts don't fit 150 bytes. Each tile therefore has a code of its own, which a frame's vehicles share, and each gets the nearest tiles' clear cells first. The code's chances are guessed, and not fitted.
