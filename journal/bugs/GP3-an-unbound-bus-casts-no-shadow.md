# GP3: the ground behind an unbound bus is called clear

Found by a tester of 0.8.0's clients and connectors.

**Promise.** A witness counts only outside the shadows of walls and objects.

**How it showed.** An unbound bus sends CAMs, and is in the scene. Two cars with forward cameras leave connected vehicles out of their lists, as ETSI allows. A person stands 5 m behind the bus, hidden from both. Her ground is clear in all 55 unmarked scenes.
It is clear in none if the cars list the bus.

**Cause.** `Surroundings::gather` takes its screens from the tracks alone, and what only unbound senders report is in `Rumours`. `SegmentCount::erase` takes out only the cells under it.

**Fix.** The objects of a scene that have no track are kept for the witnesses' next looks, in which they cast shadows and are no evidence of keenness.

**Test.** `test_the_ground_behind_an_unbound_bus_is_not_clear` in tests/live/test_open_positions_and_ground.py, which fails without the fix.

**Cost.** A forger can take clear ground away behind its rumours, as it could under them. It can add none.

**Left.** A rumour that is outside every scene whose ground is asked for casts no shadow into them, since the engine gives rumours out only in scenes.
