# What the new store and the gateway cost on a quiet machine

Both were built on a busy machine, where only bytes could be trusted. These runs were on 32 otherwise idle cores of an AMD EPYC, with 0.5.0 (31e3351f) and d047e6a2 in turn.

`scripts/bench --nodes 120 --seed 81733 --duration 25`, three runs each:

| | 0.5.0 | now |
| --- | --- | --- |
| a node's writes, GB a day | 87, 86, 87 | 10, 10, 10 |
| the busiest node's | 310, 308, 314 | 38, 38, 38 |
| CPU a report, us | 217, 216, 215 | 301, 299, 293 |
| p99, ms | 15.7, 15.3, 15.0 | 20.7, 18.6, 19.9 |

The writes are printed in whole gigabytes, so these runs don't show which side of 10 they are on. A report costs 38% more. The coder of changes took 23 us offline.
The rest was not profiled, and the judge's new mechanisms are the first suspect.

`bench/gateway/run WAY CORES 14`, which sends 40,000 CPMs a second by UDP to a gateway before eight nodes:

| | cores used | passed on | of those, answered in time | p99 to a node, ms |
| --- | --- | --- | --- | --- |
| no gateway | | | | 15.1, 14.0, 15.0 |
| unsigned, 2 cores | 1.78, 1.61, 1.67 | 99.4, 99.9, 99.6% | 95.2, 96.5, 97.1% | 23.3, 19.7, 27.9 |
| signed, 4 cores | 3.96, 3.98, 3.99 | 73, 71, 69% | 98.0, 96.4, 97.0% | 95.8, 96.2, 96.2 |

Unsigned traffic fits, but adds 6 to 13 ms where 5 are allowed. Signed traffic does not fit: each message that is passed on takes about 140 us, and 100 are to be had.
The counts include the first seconds, in which 4,000 senders start at once. Nothing here shows that the unanswered reports all fall in those.
