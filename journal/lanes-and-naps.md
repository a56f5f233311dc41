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
beat, four lanes still cost 305 us against 234. So the default is a lane for each eight regions led, and at least two where
there are the regions and cores for them.
