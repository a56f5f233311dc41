# BK4: after one short stall, a follower that is left alone gives no scene

Found by a review of the live tests that failed now and then.

**How it showed.** `test_a_follower_left_alone_gives_degraded_scenes` had failed on a busy machine. It passed 60 runs under load, and then failed when its followers, or all its processes,
were paused for 0.4 s shortly before the leader was killed. The vehicle got nothing for the whole outage, where degraded scenes are promised. No answer was wrong.

**Cause.** After 250 ms of silence the leader moves above the follower's block of frame numbers, and lent it no other until it had kept up for 2 s. Vehicles drop the frames of the old block.
The rule is there so that a follower which keeps falling silent can't use up the epoch, but it met the first silence too.

**Fix.** A follower that is in touch again is lent a block at once, the first time. It waits only if it falls silent again before it has been steady. That costs a few more blocks for each such spell. The live test is unchanged.

**Limit.** A follower that falls silent twice without 2 s of keeping up between still waits for those 2 s.

**Tests.** `Scripted.AFollowerThatHasJustStalledCanStandIn` in tests/faults/scripted_test.cpp, which failed for all its 8 phases, and `Lender.OneThatKeepsComingBackIsForgivenOnce`.
