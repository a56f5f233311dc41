# Stalls of the test machine

**The problem.** The timed tests passed on one machine and failed on another like it. They assumed that commands take a fixed time, and that the machine itself never stalls.
A stall is a fault like any other, so the promises let it cost time and marks. The tests counted it against the nodes.

The two failures that began this had [other causes](bugs/tests-that-assumed-a-calm-end.md). The first guess, that one stall had hit both, was wrong.

## Options

| option | verdict |
| --- | --- |
| Retry, or raise the limits | Refused. Either hides real faults |
| Stores in memory | Refused, as before: a sync would cost nothing |
| Judge only time outside stalls, on a clock that stops in them | Not built. A busy machine has a wait of 30 ms most seconds, so runs that kept every promise would fail for want of calm time |
| **Leave out only the bad records that a measured stall may have spoilt** | **Chosen.** With no stall, each check is what it was |
| A watch in each test | 14 of them would add 700 syncs a second. One serves the whole run |
| Feed `drive` through a pipe until the calm has lasted | Not built. It reads a pipe by another path than a file, and a file can't be cut while it plays |
| **Eight more seconds of honest traffic** | **Chosen.** Shares stop where they did, or 2 s after a late fault, so it dilutes none |

## The watch

`tests/live/stalls.py` runs a process that knows nothing of the nodes. It hops from core to core, and syncs a file every 20 ms. It logs a wait of over 30 ms, or a sync of over 50 ms.
A stall may spoil what left 150 ms before it, and what follows for ten times its length, up to a second. At most half of the time that a recording played is excused, by its longest stalls. That counts the spare traffic, so all the rest of a short one can be.
Checks of lateness, marks and weight read them. So do two more: a truck may be unverified in a stall, and a thing may be missing from a gateway's scene. A test spoils a record in 29 ways under a stall that covers all of it, and only the four that are lateness go unnoticed.

Four broken services were played under stalls, and each was still refused: one that never heals, one that heals only in the spare traffic, one that keeps changing leaders, and one with gaps of 0.8 s.

Linux shares processors by session where `sched_autogroup_enabled` is set, and `nice` then counts only within one. Nodes in network namespaces, and `drive`, shared a session with every test's checker.
They now have their own, as those of `up` do.

## Margins

These are the seconds from a test's last fault to the latest that it allowed, on a busy machine. Each now has 7 more.

| test | margin, s |
| --- | --- |
| an enrolled flooder | -0.2 to 1.3 |
| leaders and followers are killed, stopped and paused | -0.3 to 2.4 |
| a liar whose leader is killed every second, or is handed off | 2.1 |
| a liar that tells another story; a paused `drive` | 2.3 to 3.5 |
| the campaign | 1 to 5 |
| partitions, zones, starved nodes, the crowded junction | 2.2 to 3.7 |
| the rest | 4 or more |

A platoon's slowest liar is caught in 2.3 to 2.4 s with no fault, against a limit of 3. The busiest thread of any test uses under half a core.

## What is not excused

A core that is shared for seconds on end is no stall. At a load of 100 to 250 on 32 cores, the tests of fronts and of liars that change region every second still fail often. They need the machine to themselves.
