# A crowd on one slow core

## The problem

The 300-vehicle junction, with its neighbours on 16 one-core machines and 35% of each core taken, was 53 to 79% fresh. [Fronts](fronts.md) had already taken its datagrams
from the leader. With nothing taken, a profile of the leader's whole machine showed it 77% busy: 44% in the node's own code, 7% in the kernel on its behalf, and 22% in the
network's tunnel. It sent 4.1 MB a second (state 1.8, views 1.6, frames 0.7) and received 3.2.

All runs below are of that scenario, on two or three sets of machines side by side. The designs were switches in one program (48be5a1), and took turns on the same machines. The sets
differ by two times, and so does one machine from minute to minute, so only large differences mean anything. A fault run lasted 21 s, with two pauses and a kill of the leader.

## Three things that I did not expect

**Bytes are nearly free, and exchanges are not.** I had planned to compress state and views, and to chain the followers. First I measured a bare sender and receiver, on three pairs
of machines. Cells are the mean share of a core, counted by timer ticks, so they are rough.

| TCP | a write every 2.5 ms | every 10 ms |
| --- | --- | --- |
| 100 KB a second | 22% | 15% |
| 3,000 KB a second | 23% | 15% |

Cubic in place of BBR saved about 2 points, and UDP about 3 to 10. Each burst wakes the tunnel and the host, and what it carries hardly matters. No compression was built.

**A full virtual core is 85% of a core.** Once a machine was about 85% busy, its profile had a hole of 13 to 26 ms in every 100. The host limits it by a quota. With 38% gone to the other
program, the node and its network have 47%, and a leader that works flat out to catch up is stopped the longest.

**An heir waited for memory.** Of its first 150 ms, 20 went on the kernel's clearing of new huge pages, and 8 on outlining its areas. A one-core node now touches 16 MB at its start, and the
allocator keeps freed pages. In the next profile the clearing was gone.

## Fewer exchanges

With nothing taken and no fault, on two sets of machines:

| design | the leader's machine | hot p50, p99, ms | |
| --- | --- | --- | --- |
| all three lanes wake every 2.5 ms, as before | 70, 73% | 13, 23 and 16, 36 | |
| they wake every 10 ms | 58, 51% | 25, 36 and 29, 40 | |
| **in step:** a front sends a batch when its last is answered, and the lanes wake for each message | 58, 55% | 20, 29 and 20, 32 | kept |
| in step, with a frame every 20 ms | 57, 49% | 36, 49 and 36, 51 | over the limit |
| fronts on their own clocks, and a frame for each batch (35% taken) | 83 to 95%, against 76 to 98% | p50 18 to 21, against 23 to 29 | the slower machines collapsed sooner |

This alone did nothing for the junction with 35% taken: 68 to 89% fresh, against 77 to 81%.

## Overload fed itself

A slow heir that could have served nearly all reports served under half, for seconds. Its trace showed four loops.

- Each front, and the reserve, raised an alarm every 10 ms, and four members then probed the leader. Now a front does so every 30 ms, and the reserve never.
- Clients in doubt send to the reserve too, whose answers were coded one by one. It now gets shared frames.
- The queue took the time that a front had held a report for a standing queue of its own, and dropped reports with an empty queue.
- Fronts went on sending every 15 ms, and frames were cut every 10, however far behind the leader was. Both now stretch.

These came together, so real machines can't say what each gave. With all four, the worst set of machines missed 966 reports between its faults, where the worst had missed 4,856.

## Shedding judgement before reports

A lane that was behind dropped whole reports. The vehicle then lost its scene, the scene its objects, and the judge its evidence. Yet making sure that a report's objects show takes about a third of
the time of judging it, and a vote stands for 260 ms so as to ride out one lost report. So a lane that is behind now treats every second report as lost to the judge alone.
The report has no weight, which keeps the rule that nothing unjudged has any. Vehicles with a pair in the second tier are always judged.

| one machine, 60 s, seed 11 | the leader's CPU | trucks, phantoms and moved cars in 3 s | honest accused, of 725 |
| --- | --- | --- | --- |
| every report judged | 17.1 s | 11 of 11, 13 of 15, 17 of 20 | 1 |
| every second one, always | 13.1 s | 11 of 11, 13 of 15, 19 of 20 | 2 |

That is one seed, and it had no on-off liars. One that lies in every second report could fall on the unjudged ones, in which its lie has no weight either.

A slip in tidying up gave the comparison on real machines, though on different ones: a build in which nothing was shed missed 4,123 to 8,182 reports in 37 calm seconds, and the mended one 0 to 133 in 27.

## Takeovers

With 35% taken, a front's alarm comes 30 ms after the leader stops, the members give up 20 to 60 ms later, and the election and first commit take 20 to 50 ms, or over 100 if a machine is being held up.
Two ways to shorten the election made no difference that showed through the noise, and were dropped.

| | gaps at nine faults, ms |
| --- | --- |
| as kept | 212 to 609, median 306 |
| fronts that are not also the standbys, from eight preferred nodes | 218 to 782, median 399 |
| a third active follower, so that no standby needs a patch | 221 to 818, median 378 |

## Each damper alone

`takeover_bench` has small machines' costs in simulated time. It charges for packets and not for exchanges, and has no quota, so it undervalues batching and shedding. Cells are the median gap in ms and the reports missed
a fault, over eight faults. At a slowdown of 3.0 the leader is overloaded before any fault.

| rule that is off | fronts, 2.2 | fronts, 3.0 | with 50 ms and 1% loss, 2.2 | |
| --- | --- | --- | --- | --- |
| none | 207, 5 | 339, 2,030 | 363, 324 | |
| a front's alarm | **423, 451** | 508, 2,134 | 563, 826 | kept |
| it counts as two probes (new) | 228, 14 | 379, 1,906 | 441, 508 | kept |
| a front drops copies when the leader is behind | **286, 252** | 692, 2,712 | 573, 797 | kept |
| no more copies once 48 are unanswered | **265, 191** | 433, 2,336 | 380, 366 | kept |
| batches in step (new) | 238, 40 | 383, 1,796 | 319, 186 | kept, though it costs a slow radio its second try |
| only the wait in this lane counts as a queue (new) | 207, 5 | 458, 2,215 | 363, 325 | kept |
| oldest first, with the next rule (new) | 212, 1 | 606, 2,242 | 354, 316 | kept: three lines, and two fronts' backlogs would otherwise go one after the other |
| a dropped report's vehicle goes first (new) | 198, 6 | 614, 2,416 | 363, 370 | deleted: nothing showed on real machines |
| an heir may leave two thirds of its backlog unjudged (new) | 216, 0 | 372, 1,790 | 362, 298 | deleted |
| an heir dials no home for 300 ms | 207, 5 | 351, 2,034 | 363, 324 | deleted |
| a copy that crossed its answer is skipped | 205, 3 | 378, 1,835 | 362, 307 | kept: without fronts the worst gap was 900 ms, against 703 |
| an heir's second frame is a delta | 199, 3 | 366, 1,856 | 366, 341 | kept, on the [earlier](one-queue-one-relay.md) small gain |

The [ways to doubt a leader](failure-detection.md#which-ways-to-doubt-earn-their-place) were not measured again. `host` did not end smaller: batching and pacing added more than was deleted.

## Where it ended, and what limits each row

docs/figures.md has the table. Its seven sets of machines were three at 63e988c, with their clocks as they came, and four a little later with the clocks set. The second lot was the slower: with 35% taken, 4 of its 28 gaps were
under 300 ms, against 9 of the first's 21. With nothing taken it had 24 of 28, against 15 of 21, whose restarted heirs doubted their clocks. Before this work, 35% taken gave 53 to 79% fresh and 1 gap of 9, and nothing taken 5 of 15.
Fusion got cheaper in the same hours, and those figures include that.

- **Fresh, with no fault.** Four runs of seven were 99.9% fresh. On the slower machines even half of the judging doesn't fit in 47% of a core.
- **The p99** was 40 ms in two runs. A batch and a frame take 20 ms, each of three machines may be in the other program's burst, and one stop by the host adds 13 to 26.
- **The gaps.** An outage of 100 to 150 ms leaves 300 to 450 reports to work off, and an heir with a tenth of a core to spare takes most of a second.
- **The radio.** A round trip of 50 ms and a service of 22 leave no time for a second try, so about 1% miss with no fault, and their copies are load.

Not built: handing a crowd to a faster member when its leader stays behind, and sharing a junction's judging between two nodes. Only the second would change the gaps.
