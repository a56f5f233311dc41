# VA8: `status` calls a sound region unserved

**Found** by a tester of the library: 10 times of 10 behind a gateway that publishes nothing.

**Cause.** `Uptake` goes by the frame that a request acknowledges, and a request for no objects acknowledged none.

**Fix.** That of [VA3](VA3-gateways-senders-correct-no-clock.md).

**Test.** `FewScenes.EveryRequestEchoesAFrame`.
