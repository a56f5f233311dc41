# What a report costs, and what made it cheaper

## The problem

The pilot cost 149 to 170 us of node CPU a report, against a limit of 100 and an aim of 50. The profile was flat: no
function had over 7%. But within the largest, about half of the samples fell on the first load of a track or of a vote. A
lane serves many regions, sleeps between turns, and finds its caches cold each time. The first steps below did not reach the limit.
[The second pass](#the-second-pass) did, narrowly, and [the third](#the-third-pass) took off 6% more. **The aim is missed.**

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

## The second pass

Commit 91dc79c cost 126 to 147 us, and f81e573 costs 86 to 95, or 94 to 100 on the same regions as before. Association and cover
gained about 6 us of new work in between.

**I was wrong that it all waits for memory.** A replay in steps of 100 ms, which finds each region's tracks cached, fused a report
in 33 us against 38. The time was in branches that can't be predicted, in chains of steps that each wait for the last, and in
copying structs that had just been written field by field. Steps in fusion were checked by a replay's log, which stayed the same to
the byte, and timed side by side on a busy machine.

| step | commit | us a report saved |
| --- | --- | --- |
| [Keep a junction's arms in one region](map-and-areas.md#regions) | 33c96d3 | 7 to 10 |
| [One lane a node](lanes-and-naps.md), and the feed in batches | e21de37 | 10 |
| Search the slots in vector passes. Match in passes with no branches, and sort only what is contested | 677d02a | 5 in a replay, and more live |
| Cast 32 boxes' rays in turn | 82d4510 | 3 |
| Decode in place, and ask for each track eight turns before its use | 9cc9b3a | 2 |
| [One stored row for a round](storage-library.md#one-row-for-a-round) | 3526453 | 1, within the noise |

| failed, and not kept | result |
| --- | --- |
| [Frames 15 or 20 ms apart](lanes-and-naps.md#longer-beats-again) | 1 to 6%, for up to twice the latency |
| Link-time optimisation, x86-64-v3 throughout, and library calls for `rep stos` | Each within 1% again |
| OpenSSL's ChaCha20-Poly1305 for datagrams | 0.9 us against libsodium's 1.2 at 750 bytes, and slower at 100. Not worth a second library in vehicles |
| Packing a scene's blocks with vectors | 0.2 us |
| Building a JSON object's fields without clearing them first | 0.4 us of a replay's 52, and 3 us worse with `std::optional` |

## The third pass

The detector and the scenes had grown again, and the pilot touched the limit. Every step had to leave a replay's log the same to the
byte, on six recordings, four of them from a generator that shares no code with ours. The final state also gives the same logs with
SSE2, AVX2 and AVX-512.

Commit 18d5beb ran in turn with itself less the six commits below, six times, on an otherwise idle 32-core EPYC of the Zen 3 family:

| | without | with | ratio of medians |
| --- | --- | --- | --- |
| the pilot on 8 nodes, us a report | 90.1-95.7 | 80.9-95.1 | 0.94 |
| its p99, ms | 14.1-14.4 | 13.7-14.1 | 1.00 |
| a replay of 10 s on 8 cores, s | 3.07-3.27 | 2.75-3.07 | 0.91 |

Against `baseline`, the cost was then 0.51. The worst run with the changes was no better than the runs without. No single step can be seen in such noise, so each was read from
profiles, on a busy Zen 5, against functions that it didn't touch. These savings are rough.

| step | commit | us a report saved |
| --- | --- | --- |
| Boxes go straight into blocks of 32 lanes, a subject's occluders are bits, and one vectorised function casts all rays | 035758d | 2 |
| Ask for a vehicle's rows in four tables at once. Keep what each scene checks of a debt in 24 bytes of a vector | 446bb56 | 2 |
| A track's status with no branches, and what scenes read of it in two cache lines. The alignment's sums as vectors | 9627d5c | 1 |
| Clamp as whole numbers, and sum eight accounts of a view in place of sixteen | c4888da | 1 with AVX2 |
| One pass over the tracks near a vehicle | c14a769 | 0.4 |
| A delta's rows eight at a time | 113485d | 0.3 |

| failed, and not kept | result |
| --- | --- |
| Link-time optimisation | 97 to 120 us, against 88 to 114 in the same four rounds |
| x86-64-v3 throughout | 90 to 119 us in those rounds |
| Pinning each lane to a core, since one wake-up in five moved it | 71 to 74 us against 72 to 73 |
| OpenSSL's ChaCha20-Poly1305 for the node's datagrams, again | 0.69 us against 1.01 at 780 bytes: 1% in all. AES-GCM takes 0.48, and a new protocol |
| Splitting a shadow's arithmetic into three short loops, so that more overlap | No gain |
| A gate's four strips as one vector | 0.1 us |

**I guessed wrong twice.** I expected 18% from this list, by adding up the samples of each function as if most would go. But a load
that is asked for earlier still costs its slot, and half of what left one function turned up in another. And I tuned the rays on a
processor with AVX-512, where they were 5% of a node. With AVX2 alone they were still 8% after the first step. g++ 12 also silently
failed to vectorise two loops that looked plain, one of which tripled the function's time, so check a profile after any edit to `rays.h` or `shadows.cpp`.

The processor matters more than any of this. On the Zen 5 the pilot cost 58 us at the start of this pass, while the machine
was fairly quiet, and 93 us at its end, beside other work.

## What is left

On the Zen 3, cover takes about 15% of the CPU, the lane's system calls 12%, cutting and encoding frames 11%, the disk 8%,
association 7%, ciphers 6% and votes 5%. Half of the whole can't be had by tuning: it would take judging fewer reports, or a cheaper
model of sight. Untried:

- Casting no rays at tracks that nobody now reports. About a quarter of the boxes near a vehicle cast no shadow, but misses of
  them are what refutes a phantom when it returns.
- Narrowing the tracking margin from 80 m to about 64, which would crop views by a fifth and leave far phantoms near a boundary unjudged.
- Placing regions by their load and not their count, which would give the busiest lane room.
- Keeping a frame only while some vehicle may build on it. Each is kept 450 ms, and together they are a node's largest use of the cache.
