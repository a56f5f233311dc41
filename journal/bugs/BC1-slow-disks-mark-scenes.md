# BC1: slow disks marked scenes truncated, and stopped every catch

Found by two independent testers. It comes from the fix of [G6](G6-power-cut-loses-beliefs.md), which put a sync in every commit.

**How it showed.** With syncs of 40 ms on all five nodes, 27% of scenes were truncated. At 60 ms, 47% of answers were fresh and no liar was caught. 0.4.0 suffered neither.

**Causes.** A commit did two jobs: it stored a round, and it showed that the leader still led. A write may wait behind another, so a commit takes up to two syncs, and the next begins only then.

- A leader vouched for its region's reports until 100 ms after its last commit was sent, so a commit of over 70 ms marked it and all its neighbours.
- It gave weight until 250 ms after, which two commits of 125 ms use up. Its neighbours' lease ran out sooner still, and put their judges in doubt.
- A follower whose answer waited 200 ms for its disk was taken for one that might be answering vehicles alone.
- A leader with a slow disk handed over to members whose disks were as slow, and each handover marked scenes.
- After a commit of over 130 ms the leader seemed idle, and began a heartbeat in place of the next round.

**Fix.** While a commit is pending for over 20 ms, the leader polls its followers every 50 ms, and they answer at once. A quorum of answers shows what a heartbeat does. It renews the leader's word for its reports, and a
successor waits that out as it does a commit's. It renews the lease on weights too, for 500 ms after the last commit, but never beyond the instant of a flag that is not yet committed. So an old weight still ends within 300 ms.
Nothing is shown before it is synced, as before. A leader steps aside only for a member that has been prompt.

These are one run each of `bench/live.py`, with 300 vehicles on five nodes for 14 s, on four cores of a busy machine. A preloaded library slowed the syncs.

| syncs | truncated, before | after | fresh, before | after | of 20 liars caught in 3 s, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| fast | | 0 | | 100% | | 16 |
| 40 ms | 79% | 0 | 99.4% | | 17 | |
| 60 ms | 100% | 0 | 33% | 99.4% | 0 | 17 |
| 100 ms | | 0 | | | | |

Polls alone left 11% marked at 40 ms, for the handovers, and then 1.9% at 60 ms, for the heartbeats. Ending the polls 500 ms after a commit left 22% marked at 100 ms, where a log that grows takes three syncs.

**Cost.** A slow commit adds two small messages for each follower. The successor of a leader whose disk has hung may hold its first frames for up to 100 ms.

**Tests.** `SlowDisksMarkNoSceneAndOnlyDelayACatch` in tests/faults. The fault simulator demanded a commit within 250 ms of a scene that is not degraded. It now demands a quorum's confirmation within 250 ms,
no successor for longer than that, and a commit within 750 ms if anything has held one up: a sync, a message between nodes or a node that took 10 ms or failed. Otherwise it still demands one within 250 ms.
Allowing the 750 ms for slow disks alone failed 12 of 181 seeds, with commits 250 to 358 ms old. A leader polls whatever its commit waits for, so it rides out a lost or late message too, and a quorum had confirmed it each time.
