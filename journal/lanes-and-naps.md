# A lane naps, and a node takes few lanes

I expected system calls to be the runtime's cost, and batched them: `recvmmsg`, `sendmmsg` with segmentation, one write a
link a turn. In a profile of the pilot, `epoll_wait` then took 0.2% of the CPU. What costs is the turn itself. In the first
two rows below, 6,700 fewer turns a second saved about 70 us each. Cold caches, and frames cut for fewer reports, are the
likely causes, and I did not separate them.

All runs are the pilot's city on eight nodes over loopback, thinly driven so that they fit beside other work, on a shared
32-core AMD EPYC virtual machine at a load of 30 to 50. Each is one run of 8 s with the feed on. Fixed costs weigh heavily
at this density, so compare rows only within a table.

## How long to sleep

A busy lane sleeps without watching its sockets, and then takes what has gathered. At 1,200 vehicles, with the loop of
f116895, which sleeps a fixed time after each turn:

| nap | turns a second | CPU a report | p50, p99 | commit |
| --- | --- | --- | --- | --- |
| none | 9,400 | 278 us | 4.2, 16 ms | 11 ms |
| 2 ms | 2,700 | 237 us | 5.3, 49 ms (the machine stalled) | 16 ms |
| 4 ms | 1,600 | 225 us | 5.7, 18 ms | 21 ms |

Frames are cut on a 10 ms beat anyway, so it is better to wake on a beat that divides it. At 800 vehicles:

| beat | turns a second | CPU a report | p50, p99 | commit |
| --- | --- | --- | --- | --- |
| 2 ms | 4,200 | 271 us | 3.6, 17 ms | 13 ms |
| 5 ms | 1,600 | 234 us | 5.1, 14 ms | 22 ms |
| 10 ms | 800 | 194 us | 7.3, 16 ms | 39 ms |

Naps don't move p99, but each hop of a commit or a takeover waits for one. So a lane stays awake for 100 ms after it writes
a promise. With that, `bench/failover` gave these median gaps, of eight faults each with 120 vehicles on three nodes:

| beat | leader killed | leader paused | reports late in the pauses |
| --- | --- | --- | --- |
| none | 142 ms | 185 ms | 0 |
| 5 ms | 144 ms | 205 ms, and 190 ms in a second run | 18, and then 0 |
| 10 ms | 142 ms | 215 ms | 1 |

The first run had six clusters on one disk, and the second had one. The beat is 5 ms. Ten would save a sixth more at this
density, but a commit would take 39 ms, which every flag and handoff waits for, and a pause would have less to spare.

A lane naps only once a wait has ended within half a beat, and stops when a nap gathers nothing.

## How many lanes

I first gave a node a lane for each core. At 800 vehicles, one, two and four lanes cost 269, 347 and 450 us a report, all
at a p99 of 11 ms: each lane has its own turns, links and syncs, and adjacent regions fall on different lanes. On the 5 ms
beat, four lanes still cost 305 us against 234. So the default was a lane for each eight regions led.

The pilot on eight nodes then had two lanes a node, at 96 to 105 us against 86 to 95 with one (f81e573, an idle machine). I had
blamed cold caches, and planned to run light lanes on one thread. But the profiles showed the same time in our own code: the
second lane's cost was in the kernel's link writes and the disk's syncs, which a shared thread would keep. So it was not built.
The default is now a lane for each 16 regions, and at least two for a node with over a sixth of the city (e21de37). The price is
room: the pilot's busiest lane is two thirds full, and a lane that is full sheds reports while other cores idle.

## Longer beats, again

At a0ca9e5, six runs of each on an idle machine, with the pilot's junctions split:

| frame gap, nap | mean CPU a report | p99 | time with null trust |
| --- | --- | --- | --- |
| **10, 5 ms** | 103 us | 14 ms | 2.5% |
| 10, 10 ms | 99 | 17 | 3.4% |
| 15, 5 ms | 101 | 20 | 2.6% |
| 20, 5 ms | 99 | 25 | 2.6% |
| 20, 10 ms | 96 | 26 | 3.4% |

Runs of one variant differed by up to 15%. Nearly every answer is a delta against its own base, so fewer frames save only the cut.
All of the latency that there was to trade would buy 6%, and the beats stay.
