# G16: the fault simulator and `check` ask less than the promises

Known since 0.4.0. **Partly fixed.**

**Done.** The simulator holds the truck to 3.6 m, where it allowed 7 m (8160dad). It also delays the uplink alone, lets cuts refuse links, and maroons a node with a
vehicle (8160dad, d945a29). A power cut no longer excuses a lost belief (aee5944). The tighter bound and the slow uplink showed [G8's open fault](G8-fresh-seeds-fail.md).
Its rule on dates now allows for a slow uplink as it did for a slow radio (30e74bb).

`--strain` adds clocks that drift, overload, new maps and `vouch`. It is a mode of its own, so the fixed seeds keep their faults. It showed one fault at once, in 9 of its first 595 seeds: a leader with a slow
clock gave weight for 250.1 ms after its last commit. `kTrustLease` is now 249 ms. Fresh seeds then showed that [a second vouch could fork a region](G16b-a-second-vouch-forks-a-region.md).

A liar that changes hands every second was allowed 8 s. It now gets 3 s, and half a second for each leader that is killed. A flat 3 s of time with a weight was tried, and failed in 8 of 2,400 seeds, at up to 3.3 s.
The slowest of 30,000 seeds took 3.6 s in all.

`check` allowed a replaced version for 2 s, and a missing object for 250 ms and 4 m. It now has the promises' 1 s, 100 ms and 3.6 m. It also passed over
reports that were over 300 ms late, 100 ms early or under 80 ms apart, which the service takes.

**Left.**

- Its new maps keep their roads, and its vouches are for disks that lack nothing.
- It runs none of the node's sockets, links, threads or store, and always has five nodes, so it could not find [L7](L7-two-members-have-no-lease.md).
- It excuses a misplaced truck in a truncated scene if the truck is hardly believed in.

These are gaps in testing, so no test shows them.
