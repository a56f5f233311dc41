# What grows with the city

## The problem

Nothing city-wide is on a report's path, by design. Before asking for a thousand machines we looked for whatever grows
all the same, by reading the code and by rehearsing `scenarios/metropolis.toml` on one shared 32-core AMD EPYC virtual machine.

| step, with 1,200 regions | result |
| --- | --- |
| `init` for 920 nodes | 4 s. The cluster file is 0.8 MB |
| 920 node processes started at once | All regions settled in 13 s, on one disk. An idle node takes 0.8% of a core, and one alone 40 MB |
| Two of 80 shards of the fleet against them, for 15 s | All fresh, at a p99 of 11 ms. 73 us of the generator's CPU a report and 71 MB, against 69 us and 55 MB for a shard of the pilot |
| `replay` of 3 s of all 40,000 vehicles, on four cores | 72 us a report, against 60 to 63 for the pilot. We take the difference for one process's caches, and did not check |

## Homes made a takeover grow

Homes are spread by hash, so a region's vehicles have as many different homes as the city can offer. In steady running that
is one new link for each handoff, under 1% of a node's work by estimate. But a new leader doesn't know which of its predecessor's notices
arrived, and sent them all again at once. A follower has few links. So a takeover at the hot junction began with a handshake
for nearly every home: up to 119 in the pilot, and about 260 in the large city. No test on three nodes could show it.

To see it, `intersection.toml` ran with `city.districts` at 4 and at 100, a node for each region, and one district driven.
Its followers ran under `bench/small_machine.c` (`SLOWDOWN=1.5 PACKET_US=40`), and its leader was paused. Each
gap is one run. The machine's load was about 30, which is the likely cause of the spread.

| homes | notices | gap, ms | median |
| --- | --- | --- | --- |
| 4 | any | 189, 212, 225, 226, 226, 234, 320, 354 | 226 |
| 100 | all at once | 285, 294, 349, 367, 398, 406, 544, 584, 588, 689, 1,187 | 406 |
| 100 | none for 0.5 s, and then spread over 2 s | 193, 196, 234, 350 | 215 |
| 100 | ten homes every 100 ms (ae1e7af) | 208, 216, 312, 363 | 264 |

The wait of 0.5 s may be the better of the two, though four runs can't tell. It was not kept, and is not in the history: it
holds back every notice in a small city too, and the test of custody under faults failed with it. Pacing changes
nothing up to ten homes. With 260, the last hears after 2.6 s, which is inside the 3 s for which an old holder points the way.

Storing whether a home has answered would end the repeats altogether. It costs a write for every handoff and a new stored
format, and was not built.

## The run on a thousand machines

One run of 165 s at ba8a3fc had 920 one-core nodes and 80 generators, and a region for each arm of a hot junction. A report cost 245 us, against 278 in the
pilot, and `check` merged the summaries in 0.5 s. Between troubles 99.96% of reports were fresh, at a p99 of 18 ms, and 90.1% in all. A killed leader cost 723 ms. Only 71 of
345 steady liars were caught in 3 s, since they began in a jam. But the run found what the rehearsal, on loopback and with a fortieth of the vehicles, could not.

**A slow network made the links all-to-all.** We expected about a hundred links a node. At 85 s the median was 934. That network holds
up the first packets between two machines, and all 40,000 vehicles appeared in one instant, so few were answered at first. A
vehicle that isn't served asks another of its eight seeds every 300 ms. The seed relays the report, and when that goes unanswered it asks the
region's members and spares for their leader. A node is a seed to 350 vehicles all over the city, so it soon had
dialled everyone, and each dial was more work for the jammed network. Nodes relayed 10,000 reports each, and the jam lasted 36 s.
This chain was read from the code and those counts. The growth of links was [later reproduced, and bounded](seeds-only-steer.md).

**Then they all closed at once.** At 101 s, with no fault, 97% of reports went unanswered, and links timed out all over the city.
It was 180 s after the nodes had started, together, and each closed its idle links every 60 s from its start. That sweep was
the first to find the jam's 400,000 links idle. Goodbyes to cold peers would jam the network again, and the seeds then remade the links.
The timing is the only evidence. Links now take turns, a sixtieth each second (8a9a8e1). On 20 local nodes they
closed over about 40 s. Later runs, on 384 and [720 machines](links-to-homes.md), passed the sweeps with no stop.

## The runs of 0.3.0 and 0.4.0

Each was made once. docs/figures.md has the second's method. The machines were not the same, so small differences mean nothing.

| | 0.3.0, on 720 machines | 0.4.0 (910d161), on 1,000 |
| --- | --- | --- |
| median of the calm seconds' p99: city, hot | 18, 81 ms | 29, 40 ms |
| hot leaders' failovers over 300 ms, and the longest | 16 of 20, 1.5 s | 12 of 20, 476 ms |
| from a cold start to 99.9% fresh | 5 s | 5 s, and 99.6% after 3 s |
| fresh while a tenth of the nodes are down | 97.8% | 99.0% |
| steady liars caught in 3 s | 327 of 336 | 317 of 330 |
| CPU a report | 169 us | 210 us |

What limits each row, as far as the run shows:

- **The hot p99** is a front's batch and the leader's frame, 20 ms at the median, and then stalls of the machines. [A crowd on one core](a-crowd-on-one-core.md) chose that over a full core.
- **The city's p99 got worse**, here and in the pilot (33 ms against 22). The beat of 10 ms puts the median 3 ms later. In the pilot, the generators that sent fewest reports late saw 18 to 23 ms, and the
  one that sent 7.5% late saw 45. Its nodes were also deposed as silent about ten times a minute with no fault. I did not run 0.3.0 on the same machines, so I can't divide the blame.
- **The gaps** were 201 to 476 ms, where 16 machines gave 184 to 341. A district's gap is the longest of any of its vehicles in three seconds, and calm seconds had gaps of up to 818 ms, with 20 to 30
  takeovers in each ten of them. The heirs were not profiled.
- **The cold start** lost 17% of its first second and 9% of its second. This network holds up the first packets between two machines, and 225 leaders were deposed as silent in those ten seconds.
  Nothing was changed for it.
- **With a tenth of the nodes down**, about ten regions in 1,200 should lose three of five members by chance. The longest gap was the whole outage.
- **Most late liars hid a truck:** 151 of 162 hiders were caught in 3 s, and 176 of 178 inventors. Some hiders were never caught. The pilot, on the judge before, missed 4 of 36. I did not replay them.

The machines' clocks came 40 to 100 ms apart, which nobody had noticed, since the nodes correct for it. A restarted heir then marked its first 100 ms of scenes stale. The clocks were set before these runs. One time
server for a thousand machines was jammed by their first packets, and made them worse, so they were set in two tiers.

## What is left

- Followers and homes are drawn from the whole city, whatever the distance. That suits one city's network, and no wider one.
- Every node holds the whole map, and looks up every node's host name when it starts.
