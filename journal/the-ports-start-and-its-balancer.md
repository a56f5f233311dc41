# The port's start, and its balancer

**The port still does not hold.** [Its long run](the-port-for-ten-minutes.md) began with 40 s that were 22% fresh, and made 821 moves for load. The first was mostly `fleet`. The balancer now serves the yard better, and moves are no rarer.

## Method

```sh
scripts/bench --scenario scenarios/port.toml --seed 7300 --nodes 12 --zones 3 --cores-per-node 2 --node-threads 2 \
  --fleet-threads 8 --warm-up 0 --duration 25 --ahead 25 --timeline 2 -- --radio-round-trip-ms 50 --radio-loss 0.04
```

A trial build also counted each thread's processor time, and the cause of each mark. Each figure is **one run** from a cold start, on a 32-core AMD EPYC virtual machine that ran nothing else.
Three such machines were used. The same fleet cost up to 23% more on one than on another, and their hosts sometimes held them up. So only large differences within one table mean anything.

## The first 40 s

I had guessed at a storm of key agreements, or of takeovers. But in seconds when 70% to 100% of scenes were missed, the nodes refused only 1% to 7% for overload. The fleet was sending up to 680 ms late.
It needs 85 µs a report, or 7.6 of its 8 cores, and resends take the rest once it is behind. With no radio it keeps up, and the same start is 98% fresh.

| the fleet | fresh in the city | sent over 5 ms late | µs a report |
| --- | --- | --- | --- |
| as it was, on the first machine | 69% | 76% | 85 |
| as it was, on the second, with the new balancer | 19% | 93% | 87 |
| there, with the simulator at a lower priority | 3% | 99% | 88 |
| there, with two threads for the simulator and seven for clients | 0.5% | 99.6% | |
| **with its reports made beforehand,** on the third | 89.5% | 10% | 73 |

So no scheduling helps, since the simulator needs over two cores. `fleet --ahead` makes a part of the run first, keeps it in the wire's form, and uses that up evenly. A test shows that the same bytes are sent.
Decoding each frame only once for all vehicles would save more. It was not built, because the fleet would then no longer check every delta.

What is left is the nodes' own. They need 21 of their 24 cores, and the first 4 s still have gaps of 2 s, since all six of the yard's regions begin on one node.

## The balancer

The timelines and the code showed these faults.

| fault | change |
| --- | --- |
| Every member declines a region of the yard, so a lost zone leaves several to one heir | Heirs by load, as in the long run's trial |
| In one run a quarter of the yard went unanswered for all 40 s. No lane at 0.8 cores can bid for a region of 0.7 | Large regions are spread first, and the taker then sheds small ones. A lone large region is not passed to a lane that it would overload |
| A lane that needs two cores reads as one | Its unjudged and dropped reports are added |
| A zone that returned took 60 to 73 regions within 2 s | A lane asks for about 0.2 cores a second. The most in 2 s is now 31 to 42, though one run without the limit had only 30 |
| A grant that can't be carried out is made again, and nothing else is shed | That region rests for 4 s |
| A move delays a flag | See below |

These ran on the third machine. The smaller ports lost a zone for 10 s of 33, and have the whole yard.

| fresh in the city, and in the yard; moves by bid | before | after |
| --- | --- | --- |
| the whole port, no fault | 89.5%, 86.3%; 52 | 93.7%, 90.5%; 90 |
| missed in its last 10 s | 5.3% | 1.7% |
| `traffic.connected=6000` | 89.1%, 76.6%; 113 (held up by its host) | 94.3%, 91.5%; 150 |
| 4000 | 98.9%, 90.1%; 106 | 96.3%, 94.5%; 98 (held up) |
| 4000, seed 7301 | 96.8%, 89.7%; 100 (held up) | 98.8%, 96.2%; 70 |

The yard gains in all four. The city's gain is within the noise, and 55% to 84% of scenes are still truncated. An earlier form, on the second machine, was worse in the city than the old one on the first: 93.3% against 95.9%, and 96.1% against 98.2%.
It was slow to fill a zone that returned, so a lane now also bids for the regions that it recalls.

Each change was then taken out alone, at 4000 with seed 7300.

| | city | yard | moves | truncated |
| --- | --- | --- | --- | --- |
| all changes (held up) | 96.3% | 94.5% | 98 | 64% |
| no rule for large regions | 97.4% | 93.6% | 93 | 56% |
| undone work not counted | 99.2% | 89.3% | 79 | 38% |
| no limit on intake | 97.8% | 93.6% | 102 | 59% |
| also shedding only from 0.85 cores, which was not kept | 97.5% | 89.2% | 77 | 53% |
| also with no clerks, which was not kept | 98.9% | 96.7% | 100 | 52% |

Counting undone work may be a real trade: without it the yard took over 8 s to spread at the start, and the city did best. The gains of the other two changes don't show above the noise, and rest on the balancer's unit tests.
Clerks may do harm where a node has as many lanes as cores, since the other lane doesn't know that its core is taken. One run is too little to act on.

## A move takes heed of a suspect

In seed 101 of `fault-simulator --crowd 2`, a liar was caught after 3,042 ms. My first mend kept a region that holds a suspect from moving, and changed nothing. Neither of the two that moved held the liar when it was granted: one was about to, and the other was its neighbour.
So a leader's views now say whether it holds a vehicle with a third of the guilt that convicts. That region and those that hear from it stay where they are for up to 4 s, unless their lane is losing reports. Seeds 0 to 199 then pass, as do those of `--costly`.
A suspect that appears after a grant, or a second one within the 4 s, can still be delayed.

## Not done

`test_leaders_die_while_every_node_has_half_the_processor_that_it_needs` failed once with this balancer, on a machine with a load of about 350. `drive`'s log lacked up to 0.7 s in a row, where a leader's feed began or ended.
Side by side afterwards, the old program and the new each passed twice. **It was not traced.**

**An orderly handover still marks scenes for over a second.** Of the marked answers in the whole port, 27% followed a loss or a rival in the region itself, 25% a takeover or missed turns there, 15% a gap in a neighbour and 25% a neighbour's late views.
With no bids at all, 71% of scenes were truncated, against 56% with them. So on lanes this full the marks come mostly from load, and I had been wrong to blame the moves. To lose nothing, the last commit would have to carry every standing sighting of the slow senders.

`--zones 4 --crowd 2 --seed 70009475` still loses 2 scenes of 1,989, with one handover in that time. By the code, a leader that steps down drops the reports that wait for a frame. I did not confirm that those are the two.
A leader that is handing over could keep new reports for its successor instead.

## Ten minutes with both changes

One run on a quiet machine, with the new seed 7411 and `--ahead 400`, was 93.0% fresh in the city and 91.0% in the yard. [The earlier run](the-port-for-ten-minutes.md), on another seed, gave 81.5 and 71.9. A quarter of the scenes were truncated, and 91 of 166 liars were caught in 3 s.
The fleet took 32 GB and still sent 36% of its reports late, so its share in the gain and in what is left is not known.

The worst minute began 20 s in, with no fault: it was 71% fresh, while the nodes took 21 cores. The minute without a zone was 97.5% fresh. So the cost of a report still limits the port more than the faults do.
