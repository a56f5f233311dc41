# RW3: a sun that is outvoted at home shines in the next region

Found by an independent tester, in the change for RH2, of which it is a regression. It takes no fault, and breaks promise 5 (B9).

**How it showed.** Three vehicles list nothing far to their west. Eight beside them see far that way, so their region finds no sun, and flags the three. A lone vehicle in the next region, about 90 or 140 m from them, then hides a truck to its west, and is not flagged in 12 s.
With one region, with two of the three, or before RH2's change, it is flagged in 2.3 s.

**Cause.** `Visibility::tell` adds a group's say on the sun only if it is for one. So a neighbour counts every say for a sun, and none against it. The sun then stands for 60 s.

**Fix.** A group's say against a sun is told too. That alone let shaded neighbours take a region's own sun away, and three honest cars were flagged. So a sun stands if a region's own vehicles show it, or all do together.
Telling every such say made most views longer, which failed a seed of `CatchingUp` on its narrow line. So they are told only while one of the region's groups speaks for a sun.

**Test.** tests/live/test_open_suns_across_boundaries.py.
