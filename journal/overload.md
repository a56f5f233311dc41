# Three times a node's capacity

## The problem

A node that is behind drops reports without a word, which to a client is a lost datagram. So each was sent up to four times,
and the node spent itself on dropping the copies.

## Options

The hot district's 1,000 vehicles played for 18 s against one node, slowed by `bench/small_machine.c` at `SLOWDOWN=2.2`, which
leaves it about 38% of what it needs. Each cell has two runs, with the three versions side by side on a shared 32-core AMD EPYC
virtual machine at a load average near 25.

| | 0.1.0 | a budget for copies (bfff688) | and turns (44dd42d) |
| --- | --- | --- | --- |
| fresh | 12%, 11% | 37%, 39% | 33%, 30% |
| datagrams and reports refused, for 180,000 sent | 552,000, 560,000 | 168,000, 164,000 | 171,000, 190,000 |
| longest gap, after the first 4 s | 12.2, 6.0 s | 3.2, 3.7 s | 1.5, 1.3 s |
| of nine witnessed liars, caught in 3 s | 0, 0 | 5, 5 | 4, 5 |

- **A budget.** A copy costs four reports' credit, so overload grows by a quarter at most. Backing off after an unanswered report
  was not built: on a lossy radio one miss would turn off the repairs, and so cause the next.
- **Turns.** Reports and commits are both periodic, so the same vehicles were dropped again and again. A report may now wait longer
  the longer its vehicle has gone unserved. The first version did this only in the backlog, and changed little, as most are dropped
  before they are opened. The certificate in the header names the vehicle there.

With 42% of reports answered fresh, 28 of 35 liars were caught in 3 s, and with about a quarter 27 of 116, against 33 of 35 with all. Those catches are from the same district, with `bench/live.py --nodes 1 --node-threads 1 --duration 22`,
`PACKET_US=20`, and `SLOWDOWN` at 2.2 and 3. A judged report stands for at most 0.3 s, so a vehicle that is served less often gathers evidence more slowly.

## The choice

Both. Turns cost a fifth of the fresh answers, since more of them come too late, and more than halve the time for which a vehicle
is blind. The guess that they would also speed catches was wrong, though no liar went uncaught with them, and one did without.
Always serving suspects would speed them, and was not built, because a liar could tell from its service that it was suspected.
