# G16: the fault simulator and `check` ask less than the promises

Known since 0.4.0. **Partly fixed.**

**Done.** The simulator holds the truck to 3.6 m, where it allowed 7 m (8160dad). It also delays the uplink alone, lets cuts refuse links, and maroons a node with a
vehicle (8160dad, d945a29). A power cut no longer excuses a lost belief (aee5944). The tighter bound and the slow uplink showed [G8's open fault](bug-G8-fresh-seeds-fail.md).
Its rule on dates now allows for a slow uplink as it did for a slow radio (30e74bb).

**Left.**

- It never tries `vouch`, a change of map, overload, or clocks that run at different rates. Other tests try some of these, but not among random faults.
- It runs none of the node's sockets, links, threads or store, and always has five nodes, so it could not find [L7](bug-L7-two-members-have-no-lease.md).
- It excuses a misplaced truck in a truncated scene if the truck is hardly believed in.
- `check` allows a replaced version for 2 s where the promise says 1 s. It allows a missing object for 250 ms and 4 m, where the promise says 100 ms and 3.6 m.

These are gaps in testing, so no test shows them.
