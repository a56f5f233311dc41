# G2: a long sensor's first sighting was missing across a cut, unmarked

A stated limit of 0.4.0, which a tester of 0.4.0 showed with a sensor of 250 m.

**Cause.** A region listened only as far as the sensors that it knew of: those enrolled with a range, and its own vehicles'. A takeover forgot the second kind.

**Fix.** Nothing can be learnt across a cut, so every region listens to all from whose roads a sensor of 300 m could see into its tracked area. A region whose vehicle claims
more tells those within its reach in every batch, so their next leaders learn it too.

The first form took its neighbours from `regions_near`, whose bound is twice the radius. They are now tested against the tracked area. On a grid of 500 m blocks a region listens to
7.3 others where it had 5.4, and with 250 m blocks to 18. Each gets a pulse every 60 ms and can mark its scenes, and a takeover spends 0.3 to 0.4 ms on finding them.

**Cost.** A fault marks more scenes. A region whose sensors all see 80 m used to be left unmarked by a cut 220 m away, and a test said so. It is now marked, since it can't know what has
set out beyond the cut. That test's unmarked case is now `ARegionOutOfEverySensorsReachMarksNothing`.

[RC2](RC2-a-yard-beyond-the-next-road.md) extended this to sensors off the road.

**Beyond 300 m.** A longer sensor, enrolled without its range, may set out while the link is already cut. Nothing crosses the cut, so the far region's scenes are the same whether it has set out or not.
Either they are always marked, or its reports are refused.

Listening for the 850 m that a report can reach was tried. A region of a 500 m grid then has 32 neighbours, and one crash marks a quarter of the pilot. With no fault, 500 vehicles on six nodes of a busy machine had 0.4 to 1.2% of scenes
marked, where the target is 0.1%. Runs at 300 m beside them had 0 to 0.07%.

So they are refused, as narrowly as can be. A report is refused as `unserved` if it lists an object beyond the expected range, in ground that another region tracks, unless that region has said within its lease that it knows of the sensor.
Its word has to be fresh, since its next leader would not know. The report is fused and judged all the same, so its objects show wherever they can.

The far scenes still lack the object, as they lack any report that was not accepted. What changes is that no answer says otherwise.

**Cost.** Such a vehicle gets no scenes while that region is out of touch, or over a link of 90 ms or more, and may lose its first one. On five real nodes it had 0 scenes in a cut, 30 of 30 after it, and 39 of 40 from its start with no cut.
Enrolling its range avoids all of that.

No wrong answer is left. Within 300 m, or an enrolled range, the far scene has the object or is marked. Beyond that the report is not accepted, and its sender is told so.

**Tests.** `tests/region/reach_test.cpp`. The test that was expected to fail asked for a mark that no node could know to give. Its successor demands that each report is refused, or shown or marked at the far road.
