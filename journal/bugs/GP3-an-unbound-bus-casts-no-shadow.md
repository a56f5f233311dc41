# GP3: the ground behind an unbound bus is called clear

Found by a tester of 0.8.0's clients and connectors.

**Promise.** A witness counts only outside the shadows of walls and objects.

**How it showed.** An unbound bus sends CAMs, and is in the scene. Two cars with forward cameras leave connected vehicles out of their lists, as ETSI allows. A person stands 5 m behind the bus, hidden from both. Her ground is clear in all 55 unmarked scenes.
It is clear in none if the cars list the bus.

**Cause, from reading.** `Surroundings::gather` takes its screens from the tracks alone, and what only unbound senders report is in `Rumours`. `SegmentCount::erase` takes out only the cells under it.

**Not fixed.**

**Test.** `test_the_ground_behind_an_unbound_bus_is_not_clear` in tests/live/test_open_positions_and_ground.py, expected to fail.
