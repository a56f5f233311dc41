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

## On a real node

The hot district on a grid of 5 by 5, seed 60221, for 22 s: one node on one core, and `fleet` on three others. The 32-core virtual machine had a load average of 40 to 100 from other work. That slowed the node's
instructions by a third or more from minute to minute, and made `fleet` send a tenth of its reports late. So each row is one or a few runs, and only large differences mean anything. Shares of the core are steadier.

| with 2,800 vehicles, each row on top of the last | fresh a second | longest gap | of 10 liars, caught | what the profile showed |
| --- | --- | --- | --- | --- |
| 0.5.0 | 1,150 | 18 s | 0 | hearings 26%, the missing 11% |
| turns | 900 | 15 s | 0 | hearings 32% |
| one roll of witnesses (`Coverage`) | 1,260 to 1,510 | 6 s | 0 to 2 | hearings 28% |
| hearings counted with no search for each vote; renewals once for each lease; only changed dossiers serialised | 1,740 | 7 s | 4 | hearings 20%; sending views from 6 to 4%, and commits from 9 to 7% |
| hearings counted only once most votes are new; a wait of 100 ms, not 70 | 2,500 to 3,800 | 2.0 to 3.9 s | 10 | hearings 2% |
| for comparison, hearings not counted at all, on the third row | 3,590 | 2.4 s | 8 of 8, in a shorter run | |

In one more run `fleet` sent half of its reports late, and the longest gap was 7 s. With fewer vehicles, the last design gave 6,850 to 7,000 fresh scenes a second to 700, 9,400 to 1,000, 9,200 to 1,400, and 4,400 to 2,000.

Overload accused 2 to 5 of the 2,785 honest vehicles in a run, all of hiding. A replay of the same traffic, with every report judged, flagged 11 vehicles where 10 had lied.

**Wrong guesses.**

- That steady turns would end the collapse by themselves. A cold start begins with turns over 1.1 s apart, where every vote lapses, and the work on hearings then kept it there. Making that work quicker was not enough either. It had to become a cost for each report, and not for each round.
- That one truncated region in the test was a fault of the queue. It was the full region's neighbour, which can't know what the dropped reports had seen.

**No gain could be seen** from letting votes stand for twice their longest gap, from frames that wait 30 ms with runs of 48 reports, or from showing a report unjudged if its vehicle was judged within 350 or 480 ms. None was kept.

## Where the core goes, and what is left

| at 2,800 vehicles | share |
| --- | --- |
| judging, at 70 to 100 µs a report where 700 vehicles take 55 to 65 | 37% |
| neighbours' views and renewals, received and sent | 20% |
| frames, half of them for the feed, which `fleet` reads | 12% |
| rounds and commits | 13% |
| reading and refusing datagrams | 6% |

**The aim of 90% of the peak at four times the load is missed:** a real node gives 35 to 55% of its 7,000, and less of its true peak. That peak owes a third to reports that are shown and not judged, which
no vehicle has once its turns are 200 ms apart. And by an estimate from these shares, 40% of the core goes to work that does not fall with the reports that are served: refusals, frames, renewals, stamps, the feed's lists of contributors, checkpoints.
No order of service can win that back. Either those lists are kept as changes, or a dense crowd keeps only some of its vehicles as witnesses at a time. The second needs a proof that it can't hand a place to colluders.

A full region still marked its neighbours' scenes truncated. [The next step](shown-turns-and-located-drops.md) ended that.

## Overload that outlasted its cause

Three things did so, each shown in simulated time.

- **A report that came within half a round of its vehicle's last turn was dropped, and that counted as overload.** A served copy made the next original such a report, whose own copy did the same. So did any sender at 40 Hz.
  Such a drop now shows nothing, and happens only within 30 ms of one for want of time. The lane must then keep up with everything for a round before it leaves its turns, or quick senders would switch them on and off.
- **Clients took the node's wait for a full cell.** An answer tells how long its request was at the node, as of the start of the lane's turn. The rest of a long turn passed for a standing queue on the radio, so a quarter to half of the vehicles stopped
  their spares and resends for 12 to 20 s. After a squeeze of 4 s, behind a radio that loses 4%, 96.1 to 98.9% of reports were fresh, and 100% before it. An overloaded lane now says that it doesn't know, which 0.7.0's clients understand too, and all are fresh again.
  Overstating the time was not built: it would lower the client's shortest flight, and every later one would look queued.
- **A vehicle with five reports unanswered stopped asking for spares,** so its rare turn was lost as often as any datagram. It now keeps those of the answers, while it hears the node at least every 3 s and the downlink loses little.

**A wrong guess.** Dating a copy's turn half a round earlier seemed the plain way to charge it to its original. At eight times the capacity it put the slowest of 50 catches at up to 3.8 s, against 2.8 to 3.0 s, which was not traced. The dates now stay,
and only the next original is excused.
