# Each region is fused apart

A report near a boundary is fused by its own region and again, as a view, by each neighbour. A node that leads adjacent
regions could fuse them once. To find the most that this could save, commit d94d576 can merge adjacent regions outright,
which removes their views, stamps and handoffs as well. The pilot on 8 one-thread nodes, three runs each, on an otherwise
idle 32-core AMD EPYC virtual machine:

| regions fused as one | CPU a report, µs | city p99, ms | a node's writes, MB/s |
| --- | --- | --- | --- |
| **1** | 123-128 | 18.6-19.0 | 23 |
| 3 | 124-127 | 19.0-19.4 | 20 |
| 15, a node's whole share | 160-179 | over 1% unanswered | 12-16 |

Three at once saves 13% of the writes and no CPU. Fifteen is overloaded. The engine makes vector passes over all of a
region's tracks for each report, which is what makes it fast at 500 m, and that cost grows with the area as quickly as
the overlap shrinks. A second level of index might recover some of it, and was not built. Merging would also tie
together the failovers of regions that have different followers. Regions stay apart.
