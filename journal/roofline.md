# A node's roofline, and how far from it we are

## The floor

For one report on a node that leads one region of 33 vehicles, so 330 reports a second. The unit costs are estimates from profiles of this kind of machine, which has no cycle counters.

| work | how often | us a report |
| --- | --- | --- |
| a datagram in and one out, batched | 1 | 6 |
| opening and sealing 1.7 KB | 1 | 6 |
| reading the report, cutting 0.6 frames, coding a delta | 1 | 8 |
| links: views at 50 a second to two neighbours, rounds and their answers | 150 writes and reads a second | 8 |
| waking | 100 a second | 5 |
| syncs | 9 a second | 4 |
| **all but fusion and trust** | | **37** |
| fusion and trust, as in 0.3.0 | 1.6 associations | 56 |

That is 93 us, close to the 85 that we had been given. With 15 regions a node the fixed part shrinks to about 22. So 0.65 of 0.3.0 on 120 nodes (119 us) is within reach, and 0.35 (64 us)
needs fusion and trust under 27 us. **Neither target was met:** 166 us on 120 nodes (0.92), and 103 on 8 (1.22). The runtime's savings went to the new tracker and judge.
[A later pass](mispredictions-and-copies.md) over those began at 0.95 and 1.26. With [the work outside fusion](the-cost-outside-fusion.md), the release is at 0.78 and 0.97.

## Each change alone

The pilot on 120 nodes, on an idle 32-core machine, three runs each. The variants were switches in one program.

| | us a report | p99, ms | |
| --- | --- | --- | --- |
| naps of 5 ms, as in 0.3.0 | 238 to 246 | 13.5 | the new engine before its tuning, at 83e39a6 |
| a beat of 10 ms (bf70896) | 204 to 213 | 16.0 | 0.87. `null` trust was the same, since a sync still ends a nap |
| and each lane's beat at a phase of its own (315a335) | 197 to 206 | 15.0 | 0.94 more. 120 processes had all woken at one instant |
| the 10 ms beat with nobody reading the feed | 202 to 214 | 16.4 | no gain that shows. This reader takes scenes without their objects |

With the old engine and the store still on SQLite, the beat gave 178 to 195 against 186 to 196, in runs of unequal length. A beat of 20 ms was not tried again: its p99 of 24 to 35 ms is over the limit.
The price of 10 ms shows on 8 nodes, where a beat's 50 reports take 5 ms before the first frame is cut: the p99 went from 14 to 20 ms, and to 16.5 of that with the old engine.

## The hot junction on one core

I expected placement by load to make room there. It doesn't, because the leader never had another region. What fills its core is its own work: 30 to 50% for the node, and 20 to 30% for
about 5.4 MB a second of packets (state 2.9, views 1.8, frames 0.7, measured before dossiers were packed). With 35% taken there is nothing left, and it was 53 to 79% fresh against 0.3.0's 78 and 84%. Before the judge
halved its rays it was 29%. The next gains are fewer bytes of state and views, or a junction whose fusion is shared between nodes.

## The first half second of `drive`

Both ends cause it. In a profile the nodes spent twice their steady time in the kernel, 2.6 times on the disk and three times on key agreement, as they dialled homes and created 4,000 dossiers. Linux shares cores by session,
so 120 nodes then crowd out `drive`. Four client threads in place of two cut the reports sent over 5 ms late from 9,000-13,700 to 2,900-6,200, on a later commit. Keeping `drive` to cores of its own left 1,300 to 2,300, and a p99 of 55 to 74 ms
in the first quarter second, which is the nodes' part. That part is [lessened, and not fixed](the-cost-outside-fusion.md#a-cold-start).
