# FK1: a follower drops a crowd that has lost its fronts

Found by CI, which failed `test_the_crowd_is_served_while_its_fronts_are` now and then, and traced by a tester on 0.7.0.

**How it showed.** 280 vehicles lose both fronts, and their leader stands still for 20 ms in every 40. Either alone costs nothing. Together they left 68 to 90% of scenes fresh, though the answers that came were quick and no scene was marked.

**Cause.** Every report then goes as a copy through one follower. `Relay::copies_pile_up` took 48 unanswered copies for a leader that is behind. That is 17 ms of this crowd's traffic, and a sound answer takes 16 ms.

**Fix.** The bound is 48 and as many more as the leader has answered through this node in the last round. It grows with a crowd that is being served, and is back at 48 a round after the leader falls silent. A front in reserve has the same rule.

**Options.** The first column is of the simulator: reports missed in the five seconds after both fronts are lost, with stalls of 20 ms and of 35 ms. The others are `takeover_bench`'s reports missed at a fault, over 16 faults. All but the first row have [FK2](FK2-the-leader-drops-the-only-copy-that-can-be-answered.md)'s fix.

| bound | fronts lost | no fronts, 2.2 | fronts, 3.0 | |
| --- | --- | --- | --- | --- |
| 48 | 2,016 and 3,082 | 436 | 352 | as it was |
| 48 that are over 30 ms old | 48 and 1,359 | 635 | 481 | It lets a takeover's storm through for 30 ms more |
| 48 and the copies answered in a round | 388 and 692 | 508 | 362 | Vehicles that have spent their budgets all send a copy in the same round of four, and the rounds between earned nothing |
| 48 and all reports answered in a round | none after the first second, with stalls of 20 ms | 533 | 378 | kept |

**Tests.** `CrowdedRegion.AFollowerCarriesACrowdThatHasLostItsFrontsToASlowLeader` missed 240 to 530 reports a second without the fix.

**Cost,** of this and FK2 together. A crowd with no fronts on slow machines misses a fifth more reports at a takeover, and its median gap is 491 ms where it was 423. With fronts the gap is as it was. At a slowdown of 5, where about 60% of all reports are missed, 1 to 2% more are.
Three real nodes with a third of the processor that the leader needs gave 8 to 14% fresh scenes before, and 4 to 22% after, in five runs each. All were wholly fresh again a second later.

**On the way.** `Scripted.ASuccessorWaitsLongerForALeaderThatWasFar/6` then crashed, as it looked for a leader in the midst of a handback. Over its 25 ms links a region is needlessly taken over in about a fifth of seeds: 42 times in 200 before these fixes, and 34 after. The test now waits for the handback.
