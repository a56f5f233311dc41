# VF7: a hider that describes one unsure sensor is never flagged

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A single-object liar is down-weighted within 3 s. A sender answers for ground beyond its shapes if most of what it lists lies off them, and a shorter range counts only once it lists nothing beyond.

**How it showed.** A sender describes a sensor of 9 m, lists some twenty objects out to 55 m, and hides a truck at 20 m. It is flagged in 2.2 s. If it also describes a second sensor, of 9 m and 40% confidence, it is not flagged in 9 s. Nor is it with only an unsure sensor, or with a blind region over all that it goes on listing.

**Cause, from reading.** `Outlook::vista_from` fills `farthest_m` with 600 m if any sensor is unsure, whatever its shape, so `Vista::explains` passes every object and `sector_is_partial` stays true. Blind regions never make an object unexplained either.

**Fix.** An unsure sensor explains only what lies on its own shape, and nothing explains an object that is 5 m deep in a blind region.

**Left.** A sender whose only sensor is unsure, and has no shape or a large one, answers for no miss. An honest one sends the same.

**Test.** `test_a_hider_that_lists_far_beyond_its_shapes_is_flagged` in tests/live/test_open_gateway_senders.py.

What is left has an expected failure: tests/live/test_open_converted_hiders.py.
