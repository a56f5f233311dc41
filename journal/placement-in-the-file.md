# The placement is stored, not computed

Four things are wanted of a region's preferred nodes: even load, adjacent regions on one leader, a dead node's regions
spread over many, and little movement when a node comes or goes. Each move of a replica is a change of membership.

1. **Blocks by arithmetic**, with region r led by node r x N / R and followed by the next two. Even and adjacent. But a
   dead node's regions all fall on one neighbour, and a ninth node shifts every boundary.
2. **Rendezvous hashing.** It moves little and spreads well, but scatters neighbours. It is also uneven: with as many
   regions as nodes, chance leaves about a third of the nodes leading nothing, and some leading four.
3. **A table in the cluster file**, mended from the last one by whoever signs it.

The first two were reasoned about and not built, since each gives up one of the four by construction. The table costs 13
bytes a region. Its tests hold it to loads within one of each other at every size tried, no follower first in line for more
than 3 of a leader's 15 regions, and at most five moves beyond the share of the node that came or went. Nodes of different
versions also can't disagree about it, as they could about a formula. Spares still come from a hash.

A new node takes the last regions of several leaders' runs, so its own are not adjacent. That is the price of moving little.
