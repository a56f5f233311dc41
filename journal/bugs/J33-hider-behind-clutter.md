# J33: a hider behind invented clutter is never caught

Found by a tester of 0.4.0.

**How it showed.** It listed an object with no class or size, 4 m away towards the truck.

**Cause.** Such an object cast a car's shadow, but counted as clutter, on which nobody voted. Clutter with a size cast a person's shadow, and served as well. So did a car
invented so near the liar that the witnesses' sightings of the liar excused their misses of it.

**Fix.** Witnesses with a good view cast a token vote against clutter that only one vehicle lists. Two such votes take its shadow away. They don't refute it or blame
its sender, since no make is bound to list clutter. A box that nobody else has seen, and that touches its sender's witnessed body, casts no shadow either.

The cost is that a vehicle can be blamed for a miss behind real clutter that it alone lists, as one that lists no clutter always could. YJ6 removed that cost for people and riders.

**Test.** The three tests of a hider behind something invented, and `test_clutter_that_one_vehicle_lists_is_not_refuted`, in `tests/live/test_sight.py`.
