# What a slow sender sees blinks out of the next region's scenes, with no fault

Found by a tester of 0.4.0.

**The promise.** An object with too few witnesses is never silently dropped. Every object in a report appears in every other scene that covers it, or
that scene is marked truncated. Senders at 1 to 5 Hz are understood.

**How it showed.** A vehicle that reports once a second stands 20 m short of a boundary, and sees a pedestrian 56 m beyond it. In every
second, the scenes of her own segment lack her for the last 0.4 s: 24 of 66 fresh, unmarked scenes. There is no fault. It showed in 4 runs of 4.

**Control.** With the sender 20 m past the boundary, in her region, all 67 scenes have her.

**Cause,** from reading the code. `Region::fuse_view` ends a neighbour's weight after `kForeignLease`, 295 ms, with `Engine::expire_by`. That withdraws the
whole vote, and not only its weight. The track then has no reporter, and `is_shown` (tracker/scene.cpp) keeps it for only 300 or 600 ms after the sighting.

**Fix.** A vote has two ends: `Voter::expires` for its weight, and `Voter::stands_until` for its sightings. The lease shortens only the first.

**Tests.** tests/region/slow_senders_test.cpp, and `test_what_a_slow_sender_sees_stays_in_the_next_regions_scenes` in tests/live/test_slow_senders.py.
