# Leadership follows load

## The problem

On one-core machines a crowd's heir also led a region of its own, so a takeover began on a core that was already in use. A prototype in which the
replicas served nothing else missed 40 reports a pause, against 122. On servers, a full lane shed reports while other nodes had room.

## Options

| option | why not, or result |
| --- | --- |
| the operator's tool rewrites the cluster file | It needs the authority's key online, and a master |
| a full node gives up its seats | Each move copies a region's state, just when the node has least room. Not built |
| move regions between a node's lanes | The kernel steers datagrams by region number, and tickets, links and replicas belong to a lane. Not built |
| **a full lane declines regions, and their members rank it last** | Kept (83a5623). The registers already hand over to the best-ranked member, and a member that is ranked last is a standby, so nothing else was needed |

Load is counted in vehicles and not in processor time. The decision is then the same in the simulator as on a machine, and a neighbour's noise moves nothing.
The price is that a slow machine is taken for as good as a fast one.

### Between a node's lanes

With the pilot on three nodes of three lanes, the junction's lane took 1.5 to 1.8 times the CPU of its neighbours, and with four lanes on four nodes 2.3 to 2.8 times. None was full.
A replica could change lanes as if it had restarted, but its leadership would have to leave the node and come back. That is two handovers where declining the region is one, and it helps only if that lane is full
on all five members while others have room. More lanes cure that case for a tenth more CPU, so it is still not built.

## Flapping

`tests/faults/placement_test.cpp` moves a crowd through six regions, 20 s in each. With five members the first rule made 62 takeovers. A guest region moved on
whenever a better-ranked guest had room again, and then home a few seconds later. A guest now stays until its own leader takes it back (5b62cb6), which
keeps within the 60 of one move out and one back for each of a crowd's five nodes. A crowd that stands still causes no move after its first seconds.

On one-core machines the handback after a fault cost a crowd as many reports as the fault (about 2,400 against 245 in one case, and 319 against 1,277 in another), so
a crowd now stays with its heir.

A move is not free: its scenes are marked truncated for a moment, and its vehicles get whole scenes once.
