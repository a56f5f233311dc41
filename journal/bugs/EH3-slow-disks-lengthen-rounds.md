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

## Drafts, in 0.7.0

While a commit waits for disks, its leader now sends the dossiers that have changed since, every 110 ms. Members keep that draft in memory, and a successor that takes over from just that version commits it with its epoch.
A draft is never counted as stored or shown in a scene, so the commit rule and its model are as they were. It is sent only while polls are answered at once, so it adds nothing to a full network. 0.6.0 ignores it.

Several pending commits were not built. Holdings, custody, the archive and the tracker each keep one proposal, and a follower's answer waits for all its writes, so on a slow disk each further round would put that answer off.

**Left.** A power cut of the leader and its followers loses what no disk has synced, and no design can keep less than one sync's worth. A draft leaves out a dossier whose flag or decision has yet to be proposed, since the record must go with it.
Such a liar goes back to the draft before its flag. There are no drafts where a poll takes over 30 ms.

**Cost.** While commits take over 110 ms, each follower that answers is sent the region's dossiers once more in each round.

**Tests.** `Scripted.ALeadersCrashOnSlowDisksLosesAboutOneRoundOfEvidence`, `tests/replica/drafts_test.cpp`, and the former expected failure. The fault simulator's lineage now accepts, at a takeover alone, a state that the last leader drafted.

`Scripted.SoDoesALiarsWhileItsRunGrows` asks the same of a liar before its flag. `SlowCommits.SoDoesOneAfterAFlagThatHasYetToBeProposed` asks it just after the flag. Until drafts carried flags, that crash took 300 ms of evidence.

## Flags in drafts

A draft now has a new flag too, with its record and its note for the vehicle's home, so a successor commits all three. That test is now a plain one. A dossier with a decision or a working-off still waits for its proposal, since an event's key depends on those before it.

The control of the test below showed another gap. A commit that began just after a poll was first polled 50 ms later, which passed for a far link, so one commit in three had no draft. Drafts now go by a poll's own round trip.

**Left.** The power cut, and far links. There a commit is slow for the same reason that a draft would be, and nothing tells a long way from a full one, which drafts would fill further.

## Far links

Something does tell them apart: a long way is never quicker, and a full one has been. A leader now keeps its quickest poll or commit, and sends drafts while polls take at most 30 ms more than that. Over a round trip of 170 ms it keeps evidence to itself for under 150 ms, where it was 173.

The expected failure still failed at first. Its links grew long under a sitting leader, which is the very staging of `NoneIsSentOnQuickDisksOrOverASlowNetwork`, and that demands no draft. No rule can pass both. `Drafts.AFarLeadersCrashLosesAboutOneRoundOfEvidence` now elects its leader over the far links.

**Cost.** A leader that is elected on a full line takes it for a long one until it has once been quick. Over 40 seeds of `fault-simulator --narrow`, all passed before and after, with 28,403 and 28,390 fresh scenes, and 265 and 269 takeovers.

**Left.** A way that grows longer, until the next leader. And the power cut, which loses what no disk has synced.
