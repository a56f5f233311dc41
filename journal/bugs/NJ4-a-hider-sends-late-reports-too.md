# NJ4: a thinned hider that sends some reports late is still freed by others' slow clocks

Found by a tester of the judge's last fixes. It is what the fix of [KJ4](KJ4-slow-clocks-free-a-thinned-hider.md) leaves, and was so before that fix.

**Promise.** A vehicle that hides one truck is down-weighted within 3 s (B9).

**How it showed.** Three far vehicles' reports are all 0.6 s old. A thinned hider at 10 Hz sends every fifth report 0.6 s late. It keeps 0.9 for all 15 s of its lie, in two runs on three nodes.

**Control.** With none of its own late, it is flagged in 2.5 s.

**Cause,** from reading. `Tracker::note_late` excuses a sender whose own report was late while three groups' were, and the sender chooses that. Groups that are always late show no stall.

**To repeat.** Use KJ4's scene, and give every fifth report of the hider an `arrives` that is 0.6 s after its `t`.

**Fix.** Only a sender that has lately had a report accepted counts towards a stall. This replaces KJ4's first fix. The tester's script passes.

**Test.** `ThinnedAmongSlowClocks.NorIsOneThatSendsSomeReportsLateItself` in tests/region/thinned_overload_test.cpp, which failed without the fix.
