# G2: a long sensor's first sighting was missing across a cut, unmarked

A stated limit of 0.4.0, which a tester of 0.4.0 showed with a sensor of 250 m.

**Cause.** A region listened only as far as the sensors that it knew of: those enrolled with a range, and its own vehicles'. A takeover forgot the second kind.

**Fix.** Nothing can be learnt across a cut, so every region listens to all from whose roads a sensor of 300 m could see into its tracked area. A region whose vehicle claims
more tells those within its reach in every batch, so their next leaders learn it too.

The first form took its neighbours from `regions_near`, whose bound is twice the radius. They are now tested against the tracked area. On a grid of 500 m blocks a region listens to
7.3 others where it had 5.4, and with 250 m blocks to 18. Each gets a pulse every 60 ms and can mark its scenes, and a takeover spends 0.3 to 0.4 ms on finding them.

**Cost.** A fault marks more scenes. A region whose sensors all see 80 m used to be left unmarked by a cut 220 m away, and a test said so. It is now marked, since it can't know what has
set out beyond the cut. That test's unmarked case is now `ARegionOutOfEverySensorsReachMarksNothing`.

**Still open.** A sensor of over 300 m, enrolled without its range, that sets out while the link is already cut. Listening for the 850 m that a report can reach would make most of a
city each region's neighbours, so that one crash marked nearly every scene. Refusing such a vehicle until every region in its reach had answered was not built.

**Tests.** `tests/region/reach_test.cpp`.
