# Where the time goes in 0.7.0

**In the port the nodes are computing, all of them, all the time.** A report costs 228 µs against a limit of about 31, so they have no room even with no fault. No node is a straggler, and the disk is not the cause.
This is the table to beat. No speed work has been done on it.

## The runs

Both jobs ran at full size on a 32-core AMD EPYC virtual machine that ran nothing else, in turn, on seeds 81001 to 81003. Nodes are processes that talk over loopback.

```sh
scripts/bench --seed S --time-spent --scenario scenarios/port.toml --nodes 12 --zones 3 --cores-per-node 2 --node-threads 2 \
  --fleet-threads 8 --ahead 112 --warm-up 12 --duration 100 --kill-at 25 --kill-for 10 --zone-at 50 --zone-for 25 \
  -- --radio-round-trip-ms 50 --radio-loss 0.04
scripts/bench --seed S --time-spent --nodes 120 --warm-up 8 --duration 30 --kill-at 15
```

Three figures in a cell are the three seeds. The host took 253, 43 and 1 CPU seconds from the port's runs, and `fleet` sent 57, 28 and 4% of its reports over 5 ms late.
So **only the third is a clean measure of the nodes,** and the first two show what a few stolen per cent do to a system with no slack. The port ran for 100 s and not ten minutes, so it met no rain or fog, in which reports are cheaper.

## Beside the limit

| | the port: 11,000 senders, 89,000 reports a second | the pilot: 4,000, and 40,000 |
| --- | --- | --- |
| CPU for each report sent, µs | 227, 229, 228 | 269, 239, 243 |
| **the limit,** µs | **31** | **26** |
| times the limit | 7.3 | 9 to 10 |
| cores used, of 24 | 20.3, 20.4, 20.3 | 10.7, 9.6, 9.7 |
| the typical report's latency, ms | 125, 83, 70 | 6.7, 6.6, 6.6 |
| the slowest 1%, ms | never answered in time | 17.1, 16.4, 15.7 |
| the latency's limit, ms | 50, the radio's | under 0.1 |
| fresh in the city; in the hot spot, % | 59, 86, 93; 60, 83, 91 | 100; 100 |
| the longest gap, ms | 32,064; 12,125; 3,123 | 198, 193, 196 |

The limit adds up the least that each part has been seen to cost alone, with warm caches. Those unit costs come from earlier microbenchmarks and a minimal tracker on this kind of machine, and were not measured again here.
It leaves out the judge's rules and the links between nodes, so no design will reach it.

| part | the port, µs | the pilot, µs |
| --- | --- | --- |
| datagrams in, at 0.6 µs | 2.5 of them: 1.5 | 0.6 |
| datagrams out, at 2.0 µs in a run of three, or 4.1 alone | 3.6 of them: 7.2 | 4.1 |
| a cipher with hardware support | 0.5 | 0.2 |
| track, vote and cast rays | 14 | 8 |
| quantise and encode one scene | 7 | 7 |
| syncs, at 200 µs | 0.005 of one: 1 | 0.03 of one: 6 |

## The port, by phase

A service never finishes, so "half, nine in ten, the last" ranks the nodes by their busiest lane, and by the time from a report's arrival to its frame. That time is a histogram's upper bound. Rows with one figure are of the third seed.

| | calm | a leader killed | a zone away | the zone back |
| --- | --- | --- | --- | --- |
| fresh, % | 29, 79, 96 | 67, 82, 94 | 63, 86, 86 | 77, 96, 93 |
| longest gap at 10 Hz, s | 16.2, 5.0, 1.1 | 5.0, 2.9, 1.4 | 7.0, 3.2, 2.2 | 2.8, 1.0, 1.1 |
| scenes marked truncated, % | 99 | 100 | 100 | 100 |
| takeovers in 25 s | 79, 48, 58 | 69, 69, 91 | 50, 76, 99 | 75, 104, 111 |
| **of the living nodes' cores, %:** computing | 80 | 80 | 83 | 77 |
| sending and receiving | 11 | 11 | 12 | 11 |
| the disk's thread | 3 | 3 | 2 | 3 |
| idle, waiting for reports | 6 | 6 | 3 | 9 |
| a lane is ready, and waits for a core, % | 3 | 3 | 3 | 4 |
| a sync is under way, off the reports' path, % of the time | 11 | 11 | 10 | 11 |
| the busiest lane's load, %: half, nine in ten, the last | 92, 94, 94 | 92, 94, 95 | 96, 97, 98 | 91, 93, 94 |
| the typical answer, ms: the same | 10, 10, 15 | 10, 15, 15 | 15, 15, 15 | 10, 10, 10 |
| the slowest 1%, ms: the same | 100, 100, 100 | 100, 100, 150 | 150, 150, 150 | 100, 100, 100 |
| the mean node: reports taken a second, and µs for each | 7,206; 260 | 7,362; 255 | 9,734; 200 | 7,393; 245 |
| the last node | 6,189; 300 | 8,465; 222 | 9,200; 214 | 7,023; 272 |
| neighbours' views for each report: the mean node, the last | 0.9, 1.3 | 0.8, 0.4 | 0.7, 1.2 | 0.8, 1.1 |

No node stopped marking its scenes in any phase of any run, so there is no time to recover to give.

**Why the last were last.** The tail is flat: the last node is two points above the median. In three phases of four it took fewer reports than the mean, and more of its neighbours' views. So it had more work, and was not slower, faulty or waiting.
A report seems cheaper with a zone away, probably because the nodes then judge fewer of them.

**The balancer adds work.** It moved two or three regions a second with no fault, among nodes that were all full, and each move marks scenes.

## The pilot, by phase

The 120 nodes share 24 cores. These are of the third seed.

| | calm | a leader killed |
| --- | --- | --- |
| of the cores, %: computing, sending, the disk's thread, idle | 32, 7, 2, 59 | 32, 6, 2, 60 |
| lanes that wait for a core, as % of the cores | 10 | 9 |
| the busiest lane's load, %: half, nine in ten, the last | 6, 13, 44 | 6, 13, 56 |
| the typical answer, ms: the same | 10, 10, 10 | 10, 10, 10 |
| the slowest 1%, ms: the same | 15, 15, 60 | 15, 15, 25 |
| seconds until a node marks under 1% of its scenes: the same | 0, 0, 14 | 0, 0, 1 |
| reports a second: the mean node, the last | 335; 2,779 | 337; 3,289 |

Here the nodes mostly wait for their beat of 10 ms, which is nearly all of the typical latency. The last node has the hot junction, with nine times the mean's work. In two calm phases of three, a region changed its leader with no fault, and one node was still marking scenes in the last second.

## What follows

The machines are busy, so each must be given less to do. Spreading or repeating work can't help the port. With a zone away, 16 cores at 70% allow 126 µs a report, and twice the limit is 62.
Four fifths of the time is in our own code, so the tracker's layout, fusing each report once, and cutting each scene once come before the network or the disk.

What stands in the way is order, and not hardware: known wrong answers come first, and the judge's rules, which alone cost 18 to 50 µs, are about to be replaced.

These runs leave no question for separate machines yet. A real network can only add to a cost that is already too high.
