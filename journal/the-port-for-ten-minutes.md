# The port for ten minutes

**The port does not hold.** It was 81% fresh against the 99.9% that is wanted. `fleet` can't quite play it on 8 cores either, so that figure is of the two together.
[The first run](the-ports-first-run.md) came before this. Every figure is from **one run**, on a quiet 32-core AMD EPYC virtual machine unless it says otherwise.

## The run

```sh
scripts/bench --scenario scenarios/port.toml --seed 7300 --nodes 12 --zones 3 --cores-per-node 2 --node-threads 2 \
  --fleet-threads 8 --warm-up 12 --duration 600 --kill-at 120 --kill-for 20 --zone-at 400 --zone-for 60 --timeline 20 \
  -- --radio-round-trip-ms 50 --radio-loss 0.04
```

| | the city | the yard |
| --- | --- | --- |
| fresh | 81.5% | 71.9% |
| median latency | 83 ms | 97 ms |
| longest gap | 36 s | 40 s |
| hidden trucks caught in 3 s | 25 of 44 | 0 of 9 |
| phantom pedestrians | 28 of 47 | 1 of 7 |
| moved cars | 27 of 53 | 0 of 10 |

Promises 1 to 4 held, the third as far as shows without the reports. **Promise 5 did not,** and 4.4% of honest vehicles were accused. No scene on the feed was degraded, and 67% were truncated.
The nodes took 210 µs a report, which is about 20 cores when none is lost. `fleet` took 7.3 cores, and **sent 49% of its reports over 5 ms late,** by up to 626 ms.

The first 40 s, with no fault, were only 22% fresh and had the longest gaps. That was not traced. Later gaps of senders at 10 Hz reached 9.6 s.
The minute without a zone was 94.6% fresh, with gaps of 1.3 s. A fifth of its reports were shown unjudged, so the nodes shed work and did not collapse. It fell in the fog, when reports are cheapest.

The scenario is easier than 11,000 senders at 10 Hz. A quarter send at 1 to 5 Hz, which makes 89,500 reports a second and not 110,000, and a report has 22 objects.
The same traffic was **not replayed,** so it is not known how much of the loss in detection comes from load.

## The generator

A port with 4,300 senders was profiled on a busy machine. The wire's codecs had 25%, the kernel 22%, the simulator 20% and libsodium 10%.

| change | gain |
| --- | --- |
| Sort and fan a survey's bodies without branches | 19% of the yard's simulation, with the same bytes |
| Decode a scene once for all who got the same bytes | from 0.65 to 0.5 cores, by the profile |
| A queue for datagrams in flight, and turns of 1 ms behind a radio | not measured alone; the median latency rose by about 1 ms |
| all three | from 106 to 94 µs a report |
| Pool only the long scenes | not measured alone |

The whole port takes 82 µs a report, and 55 were wanted. I had expected far more of shared decoding. But a segment has ten frames for each beat of its vehicles, and each has several bases, so few vehicles get the same bytes.
With six client threads the fleet sent 80% late. Once it fell half a second behind for good, though that build also logged each miss. A second machine, by `fleet --shard`, is the plain cure.

## The gap of a slow sender

At 1 Hz one lost answer is a gap of 1.1 s, so a run with slow senders and a lossy radio hardly ever keeps under 500 ms. The verdict keeps that gap, and now also gives that of the senders at 10 Hz.

## Spares where a resend would be late

Even a calm city missed 0.13% of its scenes, mostly after two or three tries. A client took a resend to be in time, and did not count the fallback's relay. It now counts 20 ms for that, and so sends more spares over a radio of 50 ms.
These are 15 calm seconds of half the port (`--set traffic.connected=4000`, seed 7200), both with the balancer below.

| | fresh in the city | in the yard | datagrams a report | bytes |
| --- | --- | --- | --- | --- |
| before | 99.87% | 98.2% | 5.7 | 2,880 |
| after | 99.95% | 99.4% | 7.1 | 3,050 |

I had guessed that clients took a fault for congestion and stopped their spares. Nearly all of the missed reports had spares.

## Heirs by load, which was built and left out

The yard's six regions have adjacent ids, so all have one home. Every member declines to inherit a region of 0.7 cores, which leaves the order as it was. At a zone's loss three of them fell to that one node, whose lanes then needed 1.6 and 2.0 cores.

In the trial a member that declined told the load that it would have, with all that the same zone's loss would bring it, and the lightest came first. A lane also counted the work that it does for no region.
One that kept up asked twice the gain of a move, and a guest moved only to go home. These were measured only together, on half the port with a zone lost for 16 s of 41. The two runs lost different zones.

| | fresh in the city | in the yard | longest gap at 10 Hz | moves for load | truncated |
| --- | --- | --- | --- | --- | --- |
| today's balancer | 97.4% | 87.3% | 5.3 s | 127 | 53% |
| an earlier run of it, for 45 s | 99.1% | 93.0% | 1.5 s | 149 | 41% |
| heirs by load | 98.3% | 97.2% | 1.2 s | 97 | 43% |

So the yard gains, and the city's figure is within the noise.

**It is left out because seed 101 of `fault-simulator --crowd 2` then failed:** a liar was caught after 3,042 ms. Two regions were handed over for load just as its dossier crossed from one to the other, which delayed the flag by 300 ms.
Today's balancer makes the same two moves in that seed, and escapes because the flag comes first. So the weakness is there today: a move for load takes no heed of a suspect.

Two parts of the trial were mistakes. Dismissing a clerk when no core was idle dismissed those that had filled the idle core. And I blamed seed 101 on shedding after one full second, whose removal changed nothing.

These runs had heirs by load, the spares, seed 7300, a leader killed and then a zone. The smaller two lasted 40 s in fine weather, with the zone lost for 10.

| senders | of them in the yard | fresh in the city | in the yard | gap at 10 Hz | of all | nodes' cores |
| --- | --- | --- | --- | --- | --- | --- |
| 11,000, for 170 s | 1,000 | 86.6% | 74.8% | 4.3 s | 9.2 s | 18.8 |
| 3,300 | 1,000 | 99.95% | 99.75% | 409 ms | 1.2 s | 8.6 |
| 3,300 | 300 | 99.97% | 99.96% | 300 ms | 1.1 s | 6.4 |

The last is 30% of the port: `--set traffic.connected=2700 --set roadside.count=300 --set yard.connected=300 --set yard.pedestrians=180`. It is the largest that was seen to be 99.9% fresh in both parts. Each of the smaller two was late for one hider or phantom.

## Why scenes are truncated

By the code, a change of leader or a dropped report marks a region's scenes until its slowest sender has listed all again, and its neighbours' too. With slow and thinned senders everywhere that is over a second, even for an orderly handover.
The timelines agree. At 30% of the port, eight seconds with no takeover had 25 truncated answers, and the four after a zone's loss had 41,000. The ten minutes had 821 moves for load.

## What to do next

1. Keep a handover from delaying a flag, and then choose heirs by load.
2. Play the port from two machines, and replay the same traffic.
3. Cut a report's cost to about 130 µs. At 210, the port needs more than the 16 cores that a lost zone leaves.
