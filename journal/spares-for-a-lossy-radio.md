# Spares that follow the measured loss

**Problem.** A lost datagram cost a resend. At 50 ms and 4% loss the pilot's p99 was 143 ms, and at 80 ms and 5% only 90.8% of scenes were fresh, since no resend can be in time there.

## Kinds of redundancy

All are in the commit "Try other kinds of redundancy behind a switch". These are by `wire_cell_bench 7`, in simulated time, with 24,000 reports each. A cell gives the share that was fresh, the p99 in ms, and the bytes both ways.

| kind | no loss | 50 ms, 4% | 80 ms, 5% | 1,400 objects, 4% | 80 ms, 5% in fades of 10 ms | a cell with room for deltas only |
| --- | --- | --- | --- | --- | --- | --- |
| none | 812 B | 99.83, 137, 1,183 | 91.4, 185, 1,135 | 93.9, late, 4,915 | 90.5 | 99.5 |
| every datagram twice, always | 1,623 B | 100, 60, 1,656 | 99.52, 90, 1,657 | 100, 60, 7,484 | 90.5 | 0.1 |
| one parity piece, as XOR gives | 812 B | 100, 60, 1,443 | 98.70, 177, 1,441 | 100, 130, 5,243 | 90.2 | 100 |
| Reed-Solomon on full datagrams, so copies of small messages | 812 B | 100, 60, 1,688 | 99.98, 90, 2,420 | 100, 60, 6,201 | 99.5 | 99.9 |
| Reed-Solomon with finer cuts, all at once | 812 B | 100, 60, 1,662 | 99.95, 90, 2,000 | 100, 60, 5,461 | 90.3 | 100 |
| spares always 15 and 45 ms late | 812 B | 100, 74, 2,516 | 99.97, 105, 2,956 | 100, 75, 7,880 | 99.8 | 98.7 |
| **finer cuts, and late only in bursts** | 812 B | 100, 60, 1,662 | 99.95, 90, 2,009 | 100, 60, 5,461 | 99.4 | 99.7 |

Spares that leave together are worth nothing in a fade, whatever their code. Live on a quiet machine, the pilot then gave 100.00% with a p99 of 67 ms at 50 ms and 4%, and 99.73% at 80 ms and 5%, in one run of 15 s each.
The nodes took 201 and 212 µs a report there, against 174 with no loss. 0.5.0's resends added about as much: 186 and 189 against 157.

Fades remain the limit. At 50 ms and 4%, the p99 is 79 ms with fades of 3 ms, and 113 with 10. With fades of 30 ms, 99.0% are fresh, and with 100 ms 96%, which is no better than without spares.

The client decides for both directions, from the gaps in the counters. A node only returns which of the last 32 it lacks. It excuses what it sheds in overload, or spares would add to that.

## A full cell

This took far longer than the code did. In order:

1. **Stop the spares on a standing queue or heavy loss.** A cell with room for 170% of the deltas still stayed at 0% fresh, and did so with spares off too. Deltas make a cell bistable:
   a late scene makes the next one whole, and a time-out makes the next report whole. So a choked client asks for few scenes, and does not resend through a long queue. That cell is now 100% fresh.
2. **Cancel late spares once the answer has come.** Their counters were then gaps, the uplink read twice its loss, and the client took bursts for congestion. They are always sent.
3. **Pause for 2 s, and then be strict for a minute.** The loss that the jam had caused was still in the estimate, and brought the spares straight back: 78 to 90% fresh. Pausing for 16 s and forgetting that loss gave 100%.
4. **Forget all loss.** Then nothing renewed the pause in a cell with a short queue. The estimate that shows congestion is now kept apart from the one that sizes spares.
5. **A queue by the median of 12 flights.** Jitter of ±20 ms set it off, and left 98.95% fresh. With 16, and the upper quartile as the allowance, it is 99.9%.
6. **Resend as before once the jam is over.** A resend is two whole reports, seven deltas' worth. In a small cell at 63% load, each delayed enough others to draw more, and 86 to 95% were fresh. Resends are now held after a jam while nothing is being lost, and ten seeds gave 100%.
   The price is up to 100 ms more before a dead node is doubted, for about 80 s after a jam.
7. **Hold them in every jam.** Noise of 10% with jitter passes for one, and was 85% fresh, where resends alone gave 91%. They now go on through heavy loss that has no long queue, which gives 96%.
   Full cells with a queue of 15 ms lose up to 9 points for it, and one with 300 ms went from 73 to 42%, on different seeds. Those with 60 ms, which were measured live before this, did not move.

**Still open.**

- With a queue of only 15 ms, congestion looks like noise. A cell that would be 100% fresh without spares settles at 86%, with part of the fleet sending them.
- A vehicle that is lucky in a full cell tries spares again after each pause. Our first test asked for under 0.05 spare a report, where the loss alone calls for two. It failed, and was relaxed to 0.15. The finished design gives 0.007 to 0.014, so it asks for 0.05 again.
- A cell at half of what its vehicles need is 10% fresh, against 0.5.0's 18%, though a quarter less is offered. Both queues fill, where 0.5.0 loses its reports before they can draw scenes.
