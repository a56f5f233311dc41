# EH3: on slow disks a crash loses more than 100 ms of evidence

Found by comparing docs/promises.md with that of 0.4.0.

**The promise.** A crash loses the evidence since the last commit, which is about 100 ms of it.

**How it showed.** Three nodes serve five vehicles, and a preloaded library slows every sync. These are the commits of 8 s, by the nodes' own metrics.

| a sync takes | 0.4.0: commits a second | of them all, over 150 ms | now: commits a second | of them all, over 150 ms |
| --- | --- | --- | --- | --- |
| under 1 ms | 10 | 0 | 10 | 0 |
| 40 ms | 10 | 0 | 10 | 0 |
| 60 ms | 10 | 0 | 10 | 6 |
| 100 ms | 9.5 | 4 | 6.1 | 21 |
| 200 ms | 8.5 | 4 | 2.4 | 19, all over 300 ms |

**Cause.** A region has one commit pending at a time, and what is judged meanwhile is only in its leader's memory. 0.4.0 synced only some rounds, so it broke the promise once in 2 s, and more often while a trust was falling.
Since [G6](G6-power-cut-loses-beliefs.md) every round is synced. Nothing that is lost has been used in a scene, and `HarborlineDiskSlow` fires well before this begins.

**Open.** Not syncing would bring back G6, which loses what scenes have shown. The fix is to send each round to the followers while the last is still being synced. That changes the replication protocol and its model, and has not been tried.
`SlowCommits.ACrashLosesAboutOneRoundOfEvidence` in tests/region/slow_commits_test.cpp is expected to fail.
