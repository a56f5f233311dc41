# Power cuts and the junction, on separate machines

**The questions.** Killing a process keeps the kernel's cache, and loopback has no packets to pay for, so one machine leaves two open.

1. Does the store of changes survive power cuts that drop unsynced writes on every node at once, and do repeated ones keep no liar free?
2. Does the junction of 300 vehicles fail over in 300 ms on one-core machines, with packets of 1,500 bytes?

Six one-core machines are the fewest on which a crowd has its fronts. A seventh, with four cores, plays the vehicles.
They were virtual, and their traffic went through tunnels that use each machine's own core. Each figure is of one run.

## Power cuts

`fleet` played the town for 95 s on seed 90417, with five liars of each plain kind. All six nodes lost their power together 19 times, 2 to 6 s apart, and were started again within a second.

| | `replay`, with no fault | 19 power cuts |
| --- | --- | --- |
| liars flagged, of 14 | 12 | 12, and all 12 were still listed at the end |
| hidden trucks in 3 s; the slowest | 3 of 3; 2.4 s | 2 of 3; 3.1 s |
| phantoms in 3 s; the slowest | 5 of 5; 2.8 s | 1 of 5; 3.7 s |
| moved cars in 3 s | 4 of 5 | 4 of 5 |

The times count the second in which no node ran. Promises 1 to 4 held, no honest vehicle was accused, no store was set aside, and no operator was needed.

These cuts are weaker than a real one in two ways. They tear no page, and they keep writes that went past the cache, as the log's do, so they would not show a missing sync of the log.
The store's own tests have torn entries. Nothing has tried a disk's volatile cache.

## The junction

`fleet` played it for 148 s on seed 90418. Its leader was paused six times and killed three times, and came back after 4 s.

| fault | longest gap, ms |
| --- | --- |
| paused | 211, 228, **346**, 222, 225, 221 |
| killed | 203, 192, 204 |

So 8 of 9 were under 300 ms, where 0.4.0 had 18 of 70. 99.87% of reports were answered fresh, with a p99 of 44 ms. All 24 witnessed liars were caught in 3 s, and 3 of 270 honest vehicles were flagged.
