# EC1: while a new map spreads, unmarked scenes of a new road lack objects

Found by a tester of the core.

**The promise.** Within 100 ms, every object of an answered report appears in every other scene that covers it, or that scene is marked truncated.

**How it showed.** No node fails. Two regions, `west` (x from 0 to 400 m) and `east` (700 to 1,100 m), have different leaders among eight nodes. `publish --city` adds `link`
(430 to 700 m), which joins the east. A car at 400 m lists a pedestrian at (435, 9) in every report, and is answered throughout. The west's leader is 12 ms from the other machines, and the cluster
file has 3.2 MB, from 60,000 buildings. A vehicle on `link` then gets fresh, unmarked scenes of it with no pedestrian for 0.6 to 0.9 s, in 3 publications of 3. It lasts for as long as the
west's leader lacks the file, so it grows with the file, the link's delay and the number of nodes that wait their turn.

**Control.** With `link` on the map from the start, the same publications lose nothing. Nor do they when both leaders get the file at about the same time.

**Cause,** from reading. A leader crops its views to the neighbour's tracked area *on its own map* (`Neighbours::share`), and chooses whom to tell by that map too. Its batches then attest that the
neighbour has everything. They don't say which map they were cropped by, so the leader on the other map takes them for complete once its own takeover's 250 ms have passed.
Misses are cropped in the same way, and no place is put in doubt. The other order, in which the sender has the new map first, should do the same to a road that is moved or retired.

**To repeat.** Set up the above with a delay on one leader's links, publish the map with the new road, and read the scenes of a vehicle at 620 m.

**Fix.** Each batch names its map by a digest of the roads and their regions. One from another map counts as a gap and as lacking votes, so scenes are marked, and nothing near the boundary is verified or refuted, until both leaders
have the same map. A leader's first batch from a neighbour with slow senders also marks its scenes until those have listed everything since it took over.

**Cost.** Nine bytes in each batch. Scenes beside a region whose leader lacks the new map are marked until it has it.

**Tests.** `NewMap` in tests/region/new_map_test.cpp. Both failed without the fix.
