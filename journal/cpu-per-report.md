# What a report costs, and what made it cheaper

## The problem

The pilot cost 149 to 170 us of node CPU a report, against a limit of 100 and an aim of 50. The profile was flat: no
function had over 7%. But within the largest, about half of the samples fell on the first load of a track or of a vote. A
lane serves many regions, sleeps between turns, and finds its caches cold each time. **The limit is still missed.**

## Before and after

An otherwise idle 32-core AMD EPYC virtual machine ran the two commits in turn, three times. Cells give the range. The
live rows are `scripts/bench --duration 6`, with the feed on. The replay is 10 s of the pilot on 8 cores, with its log discarded.

| | 428073d | 85f9742 |
| --- | --- | --- |
| pilot, default lanes, us a report | 149-170 | 116-127 |
| pilot, one lane a node | 109-127 | 99-113 |
| the intersection on three nodes | 85-111 | 77-80 |
| a pilot node's writes, MB/s | 25.5-25.7 | 12.9 |
| pilot p99, ms | 11.6-11.8 | 13.2 |
| a node's peak memory, MB | 55-56 | 65-68 |
| replay, times real time | 1.8-1.9 | 2.1-2.3 |

The span also holds [fewer lanes and longer naps](lanes-and-naps.md), and a detector that does more. The machine's
other tenants matter as much as any step below: two nearly equal commits cost 114 us on one such machine and 135 on another.

## The steps

These ran 1,500 vehicles on three one-lane nodes, on the same machine at a load of 35 to 75, with the variants side by
side. Two runs of one program differed by up to 7%, so only the first two gains are clear, and each rests on few runs.

| step | commit | result |
| --- | --- | --- |
| Fetch tracks ahead, share scratch among a thread's regions, and mark gates without branches | 0ec4ddd | 131 to 123 us. Replay took 12% less CPU, and its log was the same to the byte |
| The same, with real loads in place of prefetch hints | 0ec4ddd | 130-131 to 121-125 us |
| jemalloc, on huge pages | 2f269ca | 130-131 to 116-119 us, and 30 MB more memory |
| Tracks as steps from each other, and stamps and pairs without their zeros | e09b4b6 | Writes fell from 20 to 14 MB/s, and the disk thread from 11% of the CPU to 7.5% |
| Find a scene's contributors by slot | 81a53e6 | From 4.2% of the CPU to 1.9% |
| 4 KB pages in place of 8 | 85f9742 | Writes fell from 14.8 to 12.9 MB/s |

Dossiers, stamps and existence beliefs are stored as exactly as before. A saved track's place is rounded to 12.5 cm and
its velocity to 0.25 m/s, since they only carry it to its next sighting.

## What failed

None of these was kept, and none is in the history.

| option | result |
| --- | --- |
| jemalloc with small pages | 137 us against 139. The gain is in the pages |
| Link-time optimisation | Replay took 12.9 s of CPU against 12.1 |
| Fusion and trust compiled for x86-64-v3, or guided by a profile | Within 1%. They wait for memory, and not for instructions |
| Testing 64 tracks into a register before storing any | No gain. I had read the samples after a store as a wait for its address |
| Padding stored values, or joining a round's three into one | In a model of the store, padding mostly wrote more, and joining saved about a tenth of the writes |
| Naps of 10 ms in place of 5 | 6% less CPU in two runs of three. But p50 rose by 2 ms, and time with null trust from 1.8% to 2.5% |
| Publishing to the feed on the frames' beat | A quarter fewer turns, and a gain within the noise. Cutting a frame also expires votes, and three scripted liars were then caught less often |

## What is left

With one lane, the CPU goes roughly thus: 13% to cutting and encoding frames, 10% to association, 7% to withdrawing and counting
votes, 8% to working out cover, 11% to the lane's system calls, 8% to the disk and 4% to ciphers. A second lane adds
15%, most likely by doubling the cold turns. No one of these is worth the fifth that is missing. Untried:

- Running a lightly loaded node's lanes on one thread.
- Sending each round to one follower, and to the other only every few. It would cut the disk's work by up to a third, and
  makes the loss of the first follower a stall.
- Sending a neighbour only every other view of a vehicle, which changes what the detector decides.

Replay spends a fifth of its time on JSON. Five times real time needs 40 us a report in all, and it takes about 85.
