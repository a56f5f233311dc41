# A busy junction's scene in one datagram

## The problem

The 300-vehicle intersection on one-core machines had a p99 of 25 ms in one run and 83 ms in another. In the bad run the
leader's machine was 76% busy, and the node's own process only 29%. The other 47% went with about 9,400 datagrams a
second, so we reckoned 50 us a datagram, half of all that the node spends on a report. Two in three of them were
answers: a delta was 1,305 bytes, and a datagram holds 1,140. At 200 vehicles, where answers took 1.4 datagrams, p99 was 14 ms.

## Options

| option | built | what it would save the leader |
| --- | --- | --- |
| Give each arm a region | earlier, [by the city file](hot-intersection-on-small-machines.md) | Three quarters of its datagrams. But every leader fuses all the views, it needs four machines, and someone must know the junction when the map is made |
| Send each encoded frame to the followers once, and let them answer | no | By estimate 4,500 packets a second. A follower's crash would then cost answers, and a vehicle's NAT may not let the follower in |
| Coarser fields | earlier, [and not kept](scene-delivery.md) | Nothing, short of dropping headings |
| Code the same values in fewer bits | 9b6bf46 | 2,700 packets a second, and no scene changes |

We had passed over an entropy coder because it works a value at a time. That was a wrong guess about where the cost lay:
three quarters of a delta's values are zero, and blocks of eight pay for a zero at their widest value's rate. A model of
the tables of 343 objects, in bytes:

| columns | share not zero | blocks of eight | runs, in Exp-Golomb codes | entropy of the column |
| --- | --- | --- | --- | --- |
| velocity | 40% | 217 | 162 | 138 |
| position | 52% | 252 | 197 | 174 |
| heading | 31% | 115 | 74 | 66 |
| box, and class | 5% | 162 | 70 | 54 |
| existence, age | 22% | 156 | 111 | 97 |
| witnesses | 74% | 162 | 144 | 126 |
| 12 new objects | | 159 | 132 | |

Runs get within 16% of the entropy with no tables to send. They take four times as long to encode, so they are used only
when the blocks would pass one datagram. Quiet streets pay nothing. Released clients can't read them, so a client asks by the
top bit of the frame that it acknowledges. No new field would do, since a released node refuses a longer request.

## Figures

Three seeds of `scripts/bench --scenario scenarios/intersection.toml --nodes 3`, before (91dc79c) and after, in turn, on a
shared 32-core AMD EPYC virtual machine at a load of about 20. The nodes ran under `bench/small_machine.c`, with
`SLOWDOWN=1.15 PACKET_US=50` to match the real leader's load, and their data on a RAM disk.

| | datagrams an answer | the leader's core | p99, ms |
| --- | --- | --- | --- |
| blocks | 1.92 to 2.00 | 66 to 71% | 16.0 to 17.8 |
| runs | 1.03 to 1.08 | 51 to 58% | 14.4 to 16.7 |

**Real machines did not bear the model out.** On three sets of one-core machines, the leader's was 54, 54 and 19% busy before,
and 58, 48 and 22% after, and both versions had a p99 under 20 ms. The model only repeated our guess that every datagram
costs the same. An answer's two datagrams leave in one system call, and the second seems to be nearly free. Nor did a real-time
thread that woke every 4 ms see those machines stall once. The bad run of 83 ms looks like a slower machine, or busier
neighbours, and one run in six still has a p99 of 55 ms that we can't explain.

Runs stay, for a smaller reason than they were built for: a vehicle at the junction receives a fifth fewer bytes in nearly half the
datagrams, each of which a radio may lose. Past about 370 objects in a scene, answers take two again.

In the pilot the same junction also serves neighbours and follows other regions. Its leader's machine was then 81 to 87% busy,
and 5 to 7% of its reports were late, against none with its arms split. The product does not split a junction by itself,
since a segment's region is fixed when the map is made.
