# BR1: a phantom is verified before its deniers have reported

Found while testing the fix of [YC3](YC3-a-slow-link-keeps-a-region-in-doubt.md).

**The promise.** Colluders deceive only where they outnumber the honest witnesses.

**How it showed.** There is no fault. Three liars at 10 Hz invent a pedestrian before five honest vehicles. It was verified until those reported, if they sent at 1 or 2 Hz, or stood beyond a boundary.
The second needed no slow link: at some phases of the rounds it showed with no delay at all.

**Cause.** A track could be verified after two rounds, on the assumption that every vehicle in view had by then had a report in which to deny it. A neighbour's vehicle can deny only what its own region has been told of.

**Fix.** `Hearings` counts, each round, the witnesses within 56 m of a new track that have no vote on it and have not reported since their region knew of it. The sightings must outnumber those and the misses together.
A track that is taken up again after 350 ms without a sighting counts as new. A first version closed the count once all had voted, and a liar could then return just after a slow denier's miss had lapsed.

**Cost.** A real object waits until its witnesses outnumber those that have yet to speak, which is at most one of their intervals and a round trip. Slow vehicles that are few or far off delay nothing.

**Tests.** tests/region/hearing_test.cpp, over ten phases of each rate and delay.
