# Standbys on a nearly full backhaul

## The problem

With the backhaul about 80% full, fresh scenes dipped to between 84 and 98% for a second or two, 5 to 8 s after [an outage had healed](backhaul-recovery.md). A log of each message at the lane's exit showed what filled it,
as a share of the bandwidth in each 200 ms of one dip:

| | before | | | | | | | after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| patches to active followers | 56 | 62 | 62 | 43 | 48 | 36 | 52 | 62 |
| patches to standbys | 4 | 15 | 32 | 43 | 26 | 29 | 31 | 4 |

The largest regions' standbys are refreshed once a second, with a burst of 12 to 15%. Behind such a burst a follower sometimes takes a little over 55 ms, and counts as late. Its leader then sends a standby a second's worth of changes,
and every round for another second. That makes the next region's follower late. The outage is only the reason why the link is a few points fuller than in a calm run.

Lateness was already relative to the quorum's time. But that time is a median in which the standbys count with their last answers, which date from before the burst.

## The options

Each run has 8 nodes and 120 vehicles, and 5.5 s are watched, from 2.5 s after the return. Five to seven ran at once, at a load of 40 to 65. A run is full if the link was 93% used for half a second.

| | runs | full | with a half second under 99% fresh |
| --- | --- | --- | --- |
| before | 17 | 14 | 10 |
| a standby gets changes only once it has overtaken two late followers | 5 | 3 | 2 |
| a follower gets twice the time of one that was asked with it | 14 | 4 | 2 |
| both | 12 | 2 | 0 |

Seven of the first row's ten ran together and dipped to between 37 and 77%, so the machine may have stalled. With both, the live test then passed 12 times of 12, and its worst second had 98%.

A dead follower is replaced as soon as before, unless its fellow takes over 27 ms. If both die at once, a standby's first patch leaves a round trip later.

## Slow disks that still passed a region round

`SlowDisksMarkNoSceneAndOnlyDelayACatch` failed for 2 seeds of 200, each by a handover. With syncs of 40 to 80 ms, a write that waits behind another takes over 100 ms, and a few of those made the leader step aside for a follower whose disk was as slow.

- **Wrong guess:** that the follower had been quick by luck. Remembering its slow answers for 4 s, and not 1 s, gave 3 failures.
- A disk now keeps stalling only if single syncs take 100 ms. A handover marks scenes, and a quicker disk marks none. All 200 pass.
