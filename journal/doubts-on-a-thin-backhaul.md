# Doubts on a thin backhaul

## The problem

`fault-simulator --zones 3 --narrow` left a vehicle over 500 ms without a fresh scene in 88 of 2,000 seeds. In 79 the gap came when the zone returned, and in 9 when it was lost.

A doubt, poll or reminder has 40 to 70 bytes, and its packet 119 more. The narrowest backhaul has room for about 150 more of them in a round. A count of each kind showed 250 more, from five sources:

- Each doubt of a returning member made three followers probe the leader. Each of those then told all the others, who probed too.
- A follower that got an answer probed again 50 ms later, though rounds are 100 ms apart. With a round trip over 10 ms it told the others, so this fed itself.
- A member that had given up said so to four others every 50 ms.
- A leader sent each silent follower 30 reminders and polls a second. A cut holds them all, and each then draws an answer.
- Once the queue passed 40 ms, one follower gave up. With the two that had been away, that was a quorum. Backing off began only after 300 ms.

## What was kept

Failures at the real bandwidth soon became too few to compare, so this table has 60% of the floor under the spare bandwidth. Each row is 1,000 seeds, of which half check the gaps.

| without | failed |
| --- | --- |
| nothing | 14 |
| a follower that is told of a doubt tells nobody | 17 |
| a member that has restarted or was long away makes none probe that has just heard the leader | 14 |
| an answer to a probe is good for 150 ms, as an append is | 15 |
| a doubt is repeated every 100 ms, after the first two | 20 |
| reminders slow down to one in 200 ms | 17 |
| a follower is polled no further than 250 ms beyond its last answer | 22 |
| those that gave up just now and those that did long ago make no quorum together | 22 |
| the leader says how much its commits are slowed, and the backoff is in proportion | 20 |
| that backoff begins at once | 19 |
| word of a slow commit lapses after 300 ms | 14 |
| **all of these** | **115** |

Chance alone moves a row by 4, so no one part is shown to matter: each covers for the others. At the real bandwidth the first three left 15 of 1,000, and the three on repeats with the last then left 9 of 3,000.
The second part also halves the messages that a deaf member draws. Without the last, standbys kept a backoff for 3 s, and a failover in the register's rig took 360 ms instead of under 20.

**The cost.** A leader notices a follower's return up to 150 ms later. A takeover that needs the vote of a member that was away waits up to 100 ms more, unless the leader's links broke. A slow commit can slow a failover at once, where it took 300 ms of them.
No safety rule changed. A node of 0.5.0 sends neither new field, and its doubts count as they did.

## What failed

| tried | failed | against |
| --- | --- | --- |
| sending only the first and fourth probe | 14 of 1,000 | 13, and it bears less loss. The table above was taken with it |
| polls and reminders at least 100 ms apart, and calling no leader stalled that hears a quorum | 6 of 1,000, at the real bandwidth | 2 |
| letting a member that was away defer to the others, in place of the two kinds of vote | 6 of 3,000, likewise | 2 of 4,000 |
| backing off from a stalled leader that says it is slowed | 32 of 2,000 | 36. A deaf leader then lasts 529 ms |
| keeping slowness apart from unrest, and calling no leader stalled that hears a quorum (committed and reverted) | 23 of 2,000, and 6 of 5,000 at the real bandwidth | 30, and 4 of 3,000 |

## Standbys that kept a leader's link full

In `--narrow --seed 70132573`, a handover made both followers late once. So both standbys got every round for a second, which filled the leader's own link, and 17 scenes were degraded.
While commits are slowed, a follower's lateness is now forgotten with its first timely answer. With only that changed, from that handover on, the seed passes. Demanding that the follower be among the quickest left 3 scenes degraded.

`--narrow --seed 7100225` has long been another run, and was not traced. With every rush made a choke to between 5 and 10%, 400 seeds of 400 passed.

## New seeds, and what is still open

| story | 1da4e235, from 80,000,000 | failed | a0806643, from 82,000,000 | failed |
| --- | --- | --- | --- | --- |
| `--zones 3 --narrow` | 9,600 | **15** | 6,400 | **6** |
| `--zones 3`, alone or with `--strain` or `--costly` | 4,600 | 0 | 3,000 | 0 |
| `--narrow` | 1,600 | 0 | 1,000 | 0 |
| neither, alone or with `--strain` | 3,600 | 0 | 2,400 | 0 |

So 5.8% became 0.13%, and not zero. None broke a promise. Fifteen had a gap over 500 ms, and six missed the share of fresh scenes. Of the eleven gaps that were read:

- In five the zone was back within 370 ms, so its return met the takeover.
- In five the takeover began late, or two candidates tied. A backoff goes on growing while the followers wait for it, so they wait twice as long. `ALeaderThatIsLostWhileCommitsAreSlowIsReplacedInTime` stages that, and is expected to fail.
- In one, a return after 42 s still filled the link.

In `--seed 80000364`, four vehicles each missed one report, 5 to 7 s after the last fault. The one that was read had just entered a region, and was answered through its followers. Why is not known.
In a trial, a new leader marked its first vehicle's scenes stale over a second after the takeover. I suspect views whose ages it had guessed before its clock was confirmed. Neither has a test.

On real nodes, 1da4e235 passed `test_backhaul.py`, `test_zone_loss.py` and six other files of fault tests, once each. The longest gaps with a zone killed, paused or cut off were 185, 198 and 132 ms. No live test loses a zone on a thin backhaul.
