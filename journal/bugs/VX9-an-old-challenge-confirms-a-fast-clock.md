# VX9: the echo of an old challenge confirms a clock that is 100 ms fast

**Found** by the fault simulator, once [its dice were parted](H3-a-seed-is-no-regression-test.md). As a slow uplink healed, a restarted node gave fresh scenes that were dated 100 ms ahead, for two rounds.

**Cause.** A challenge is given out for 100 ms, so its echo bounded the clock to between 0 and 102 ms fast. Bounds under 150 ms apart confirmed any time within them, as if their width were the radio's.

**Fix.** An echo whose wait is untold confirms only a clock that it shows to be at most 70 ms fast. The vehicle's next echo, of a frame, is exact.

**Tests.** `FleetClockTest.AnEchoOfAnOldChallengeConfirmsNoClockThatMayBeFarAhead`, and the simulator's case above. Both failed without the fix.
