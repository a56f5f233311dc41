# VA7: one second of a quicker radio ends spares and resends

**Found** by a tester of the library. At 4% loss, 367 to 378 of the next 400 scenes were fresh, where all had been.

**Cause.** Flights that were 12 ms over the shortest of the last 40 to 80 s passed for a standing queue.

**Fix.** A shorter flight counts only once four spells of 16 flights in a row have each had one.

**Left.** A quick spell of over 3 to 5 s, or a path that gets slower for good, still passes for a queue for up to 80 s.

**Test.** `RadioGauge.OneQuickSpellEndsNoSpares`.
