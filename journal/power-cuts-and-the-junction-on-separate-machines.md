# Power cuts and the junction, on separate machines

**The questions.** Killing a process keeps the kernel's cache, and loopback has no packets to pay for, so one machine leaves two open.

1. Does the store of changes survive power cuts that drop unsynced writes on every node at once, and do repeated ones keep no liar free?
2. Does the junction of 300 vehicles fail over in 300 ms on one-core machines, with packets of 1,500 bytes?

Six one-core machines are the fewest on which a crowd has its fronts. A seventh, with four cores, plays the vehicles.
