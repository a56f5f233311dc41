# VA7: one second of a quicker radio ends spares and resends

**Found** by a tester of the library. At 4% loss, 367 to 378 of the next 400 scenes were fresh, where all had been.

**Cause.** Flights that were 12 ms over the shortest of the last 40 to 80 s passed for a standing queue.

**Fix.** A shorter flight counts only once four spells of 16 flights in a row have each had one.

**A path that gets slower,** or was quicker for longer, then still passed for a queue for up to 80 s. From 50 to 135 ms, a third of the reports got a scene. At 4% loss, 92% were fresh.
A queue grows, drains or overflows. So a delay that has been level for four spells, with a loss of at most 7%, now becomes the path's own, and the pause of spares ends. That takes about 8 s at 10 Hz.

**Cost.** A cell that is just full, and overflows little, looks the same. In 70 emulated full cells, the share of fresh scenes in the first minute moved by at most 4 points in 64. Five lost 5 to 9 points, and one gained 7.
A path that gets slower and also loses over 7% still passes for a full cell, since it sends the same.

**Tests.** `RadioGauge.OneQuickSpellEndsNoSpares`, `Radio.APathThatGetsSlowerSoonPassesForNoFullCell` and `Radio.NorDoesOneThatWasQuickerForAWhile`.

What is left has an expected failure: `Radio.NorDoesOneThatAlsoLosesMuch`.
