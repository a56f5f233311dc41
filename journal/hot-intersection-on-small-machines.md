# The hot intersection on one-core machines

Alone on three one-core machines, the 300-vehicle intersection ran at a p99 of 17 ms with its leader's machine half idle.
The guess was that the whole pilot would then be easy. It was not. In the pilot that leader also exchanges views with
four neighbours, follows other regions and feeds the operators, and these machines' network costs more of the core than
the node does. They also stall for tens of milliseconds when about half busy. Each row is one run of the pilot, on
separate one-core virtual machines at MTU 1500, with no fault.

| step | nodes, generators | hot reports fresh | refused, mostly repeats | takeovers |
| --- | --- | --- | --- | --- |
| at first, 40 s | 97, 5 | 76.9% | 51,000 | 35 |
| a calm after a needless takeover (c401071), and the backlog in slices (570c385) | 97, 5 | 94.5% | 44,000 | 7 |
| the same with enough generators | 80, 22 | 92.4% | 58,000 | 9 |
| clients hold back resends to a slow leader (2cb5522), 35 s | 120, 16 | 97.8% | 10,000 | 5 |
| each arm in a region of its own, first 290 s of ten minutes | 120, 16 | 100% | not comparable | 10 |

The rows differ in their machines too, so they show a direction and not each step's size. The last counts only the five
generators that kept up.

1. **The region was passed round.** A stalled leader was deposed. The next one met a backlog, stalled and was deposed, or
   handed the region back after 2 s. Now a takeover that proves needless stops handing back for 15 s. The first version
   also doubled the leader's allowance at once, which put the next real failover's gap at 410 ms. That now takes a second
   needless takeover.
2. **Resends fed the stall.** A 40 ms pause made all 300 clients resend through followers, which tripled the leader's
   packets. A client that learns that its leader was only slow now waits 120 ms before resending, for 2 s.
3. **One core has too little headroom for all four arms.** Splitting them leaves every leader fusing all 300 vehicles'
   views, which come batched over TCP, and answering only a quarter of them. Packets are what the machine runs out of.
   The busiest node fell from 27% of a core to 21%, and the storms stopped.

So our advice for one-core nodes was to give a junction's arms different regions, until [fronts](fronts.md). Split, the pilot ran ten minutes on 120
machines at a p99 of 16 ms, and 19 ms at the junction (0395506).

The same runs found that a power cut just after deployment emptied the nodes' key files, which the copy had not synced.
A node now syncs them before it serves.
