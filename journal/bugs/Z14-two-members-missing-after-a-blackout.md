# Z14: after a blackout, two missing members stop a region

[The panel](../a-panel-that-fences.md) mends it in a cluster of six or more, at the price of a probation. `tests/live/test_blackout.py` shows that. What follows is why the members alone can't.

## The problem

Restarted members doubt their disks, and need four of five. With 3 of 120 nodes missing, some region lacks two in 39% of blackouts. It looks absurd when those two are the standbys,
since the three that took every commit are back. The idea was to commit the set of active members, and let those three restart alone.

## The counterexample

`spec/register.pml` has that design as `ACTIVES`, and `NO_FOURTH_DISK` lets the named three restart. This is Spin's trail with `-DEPOCHS=2`, less the steps that don't matter, and with the
check for two leaders of one epoch taken out, since that breaks first.

1. Node 0 leads, with 1 and 2 active. They fall silent.
2. Node 0 names the standbys 3 and 4 as active, and the three commit that.
3. They commit a flag.
4. Node 0's disk is put back to before step 2. It is the one old disk.
5. The power fails, and 0, 1 and 2 return. Each disk says that they are the active three.
6. They elect a leader, and serve without the flag.

After step 5 the three disks are just what they would be had steps 2 to 4 never happened. So this is no flaw of one rule. **Nothing that those three can read tells the safe case from
the unsafe one, so long as any three of five may commit.** Clocks might, but safety may not rest on them. One of three things must go: the old disk, serving on after two deaths, or five members.

## Options

The shares are of blackouts or crashes in which any of 120 regions stops, by the hypergeometric distribution, with regions taken as independent.

| design | in Spin, with one old or blank disk | 3 nodes missing after a blackout | 3 die at once | regions stopped when 12 die |
| --- | --- | --- | --- | --- |
| **five, and four to restart** | holds | 39% | 0.4% | 0.7% |
| the active three restart, and any majority may name others | **loses a commit** | 36% | 0.4% | 0.7% |
| the active three restart, and every quorum has two of them (`KEEP_TWO`) | holds, in 772,620 states. With a leader and a follower dead, no state serves | 36% | **14%** | 2.8% |
| six, and four to commit or restart | holds, in 1,882,687 states, and restarts with two absent | 0.9% | 0.9% | 1.3% |

`KEEP_TWO` is safe, and would pass the test. But the standbys are one pair in ten, so it mends a tenth of the fault, and for that three pairs in ten stop a running region.
A spare that witnesses every quorum without two of the three would keep those running. It mends the same tenth, and is a second protocol with a disk of its own to go old. It was not modelled.

Six members are the real cure, and only four constants change. I built it: see "Try six members, with four to commit (Z14)". On eight nodes, every region was served 0.5 s after a
blackout, for each of three pairs left off. Three zones would have two members each, so a blackout could even spare a whole zone. Side by side, with 1,200 vehicles on 12 nodes:

| | five | six |
| --- | --- | --- |
| a node writes | 3.84 MB/s | 5.46 MB/s |
| CPU for a report | 195 us | 210 us |
| p99 | 21 ms | 21 ms |

## Why five stay

Six write 42% more every day, on disks whose wear is already the first thing to choose them for, and send each round to three followers where five send it to two. They also stop
twice as many regions when nodes die at random. What they spare is one `vouch` after a blackout. If a round's writes become small, weigh them again.

## What else the models gained

A vouch is now in the register's model, which needs both its choice of the newest copy and its leap of epochs. It holds only if the nodes that were given up stay away until the vouch has committed. Leases are in
`spec/leases.pml`, where each of seven rules has a counterexample without it. Neither found a fault. Undoing a vouch, and its leap of generations, are not modelled.

## Weighed again, with writes a ninth of what they were

Wear no longer decides it, but five stay for three other reasons. This is by argument, and six were not run again.

- With three zones, each would hold two of six. The loss of any zone then leaves every region just its four, so one slow member marks its scenes. Of five, a third of the regions keep one to spare.
- Three deaths stop a region in 20 ways of six members, and in 10 of five. That trades a wait after a blackout for more stops in service.
- A node of 0.6.0 reads only the first five of a roster, so six need a new format, with no way back.

Any rule must have a restart's quorum share two disks with each commit's. With five members and commits on three, that is four. So no rule mends this for five.

Seven members, with four to commit and five to restart, have neither of the first two faults of six. Three deaths stop no region, and three missing nodes stop one in 1.5% of blackouts, by the same calculation. Each round would go to three followers.
They need the new format too, and were not built. An operator's [receipts](Z7-status-calls-a-silent-region-served.md) can't stand in for the fourth disk, since they lack whatever was committed after she last looked.
