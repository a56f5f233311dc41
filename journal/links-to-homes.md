# Links to homes, and cold paths

## The problem

In [large cities](ten-times-the-pilot.md) a killed leader cost 723 and 764 ms, though its heir led at once, and a fleet that appeared all at once
jammed the network for 5 to 36 s. We suspected what must first be set up: links to the vehicles' homes, which lie all over the city, and paths that
the network holds up when they have been quiet for 30 s.

## What changed

| change | commit | why this way |
| --- | --- | --- |
| a node dials at most four homes at a time, and none for 300 ms after a takeover | ba3155a | Only mail that is repeated anyway waits. A cap on all dials would hold up a takeover's own links |
| followers greet each other every 10 s, and send one byte back to an introduction | f16f96e | Those paths were first used in the midst of a takeover. A sealed answer would have needed a sequence that no report has |
| a new leader writes to ten homes every 500 ms, not every 100 | 976b67f | See below. A pointer whose notice was lost stays stale for up to 13 s at a hot junction of 40,000 vehicles, which can cost that vehicle its weight, and never a flag |

## What the runs showed

The first two, with [fronts](fronts.md), ran on 120 machines against 8c65213, twice each. As 4,000 vehicles appeared, the old code missed 336 reports in one
run and none in the other, and the new none in either. [On 720 machines](ten-times-the-pilot.md#the-runs-of-030-and-040) the jam lasted 5 s, most of it in
the first two, and the city did not stop as idle links closed. These changes came together, so no run says what each gave.

**The gap was not cured there, and cold paths were a poor guess.** 64 nodes each sent one datagram to a generator chosen without regard to their traffic. The echo took
at most 60 ms. Yet the gaps at hot junctions were 181 ms to 1.5 s. After the kill, six of the nine heirs that we examined had a full core from about half a second after the takeover,
for over a second. That is when they wrote to some 260 homes, and they already had 200 to 430 links, which the window doesn't hold back. Those heirs also led other
regions, and their hosts took up to 30% of the core.

So notices now go a fifth as fast. The timing is the only evidence. We tried both paces on 120 machines with 35% of each core taken, three runs each, but the
junction was overloaded before any fault: 3,072 to 9,234 of its reports were missed at the old pace, and 4,644 to 11,846 at the new, whose build had other changes too.

## What is left

- An heir could skip the notices that its predecessor saw answered, if that were stored.
- A node of that city keeps 210 to 280 links, most of them to homes or from holders. Homes drawn from nearby would need a vehicle's first place in its identity.
- A region that hosts a crowd should shed its node's other regions. Placement knows nothing of traffic.
