# Turns in overload (Z11)

## The problem

One node on one core served 700 vehicles in 13 regions at 7,000 fresh scenes a second. Offered 2,800, it gave 1,150, caught none of 10 liars, and left some vehicles without a scene for the whole 18 s.

Two things fed each other.

- **The queue dropped by age.** Reports and rounds are both periodic, so the same vehicles lost again and again ([the first turns](overload.md) only softened that). A vehicle's gaps were random, so its votes kept lapsing.
- **A lapsed vote is dear.** Its objects' hearings open again, it is counted as missing, and its next report recalls others' votes. Nearly every track had an open hearing, and each round compared each with every witness.
  That took 26% of the core, and the missing 11%. So fewer reports were served, and more votes lapsed.

## The queue's options

tests/host/busy_node.h runs a real `Host` and real clients in simulated time, at a fixed cost for each report and each datagram. It has no cost for rounds, so it measures the queue alone, and gives the same figures on any machine.
Its capacity is 250 vehicles.

| | by age, as in 0.5.0 | turns, oldest of a rank first | turns, no extra ones for suspects | chosen |
| --- | --- | --- | --- | --- |
| at 4 times: fresh, of the peak | 85% | 95% | 95% | 94% |
| longest gap | 1.8 s | 0.97 s | 0.54 s | 0.57 s |
| slowest catch | 2.9 s | 2.8 s | 2.9 s | 2.7 s |
| at 8 times: slowest catch | over 5 s | 2.7 s | 3.6 s | 2.8 s |
| at 10 times: fresh | 78% | 86% | 88% | 86% |
| longest gap | 7.4 s | 2.3 s | 1.3 s | 1.4 s |
| slowest catch | over 10 s | 3.5 s | 3.6 s | 3.5 s |
| a small region beside a full one, fresh | 28% | 100% | 100% | 100% |
| turns of a sender at 40 Hz, where the mean is 10 or 11 | 17 | 19 | 13 | 13 |

- **Ranks.** A report's rank is the tenths of a second since its vehicle's last turn, and the highest goes first. Nothing estimates the capacity: the lane works flat out, and the rank at which service ends settles by itself.
  A controller that sets a rate of admission was set aside on paper, since it needs that estimate, and all vehicles would start their turns in step.
- **Newest first within a rank.** Oldest first keeps a standing queue at the limit of the wait, so that a report of a higher rank soon finds itself outranked or too old. It is one word of the code: `front` for `back` in `Turns::take`.
- **Refusing unopened** needs no state of its own. A rank whose oldest report has waited 20 ms has more than can be served, so lower ranks are refused by their header. A forged header can't spend a turn, which only an opened report does.
  On a real node, reading 42,000 datagrams a second, and opening those with a chance, takes 6% of the core.
- **Suspects.** Serving them first was once rejected because a liar could tell. So their extra turns are judged and not answered. They cost 1 to 3% of the answers, and gain only where turns are over half a second apart.
- **A copy** of a report that was opened counts as repeated. Counted as shed, it would mark the scenes of a region that lost nothing.

