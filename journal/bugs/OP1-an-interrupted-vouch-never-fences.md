# OP1: an interrupted `vouch` never fences

Found by a tester of the operator's tools, after 0.7.0.

**How it showed.** Four of five nodes are lost, and Ctrl-C ends `vouch` just as the regions restart. A repeat says that there is nothing to vouch for. Three nodes are added, a liar is confirmed, the vouched node stops, and the lost ones return.
On 0.8.0 they took over all six regions, and the liar's word verified a truck in 137 of 139 scenes.

**Cause.** The command published the fence last, and only for what that very run had restarted. Only the published fence made nodes call those that were given up, which know of no new node.

**Fix.** The vouch itself is on disk before its region serves, and every later member copies it. So a replica's status now gives its epoch. A node whose copy has a vouch that the cluster file lacks calls every node that has an older file, as it would for a fence.
They then learn of the new nodes, and from those of the vouch. A repeated `vouch` publishes the missing fences, and restarts nothing.

Publishing the fence first was rejected. A vouch can still be refused or dropped after that, and the fence would then stop a region that is served beyond a cut, or whose members return.

**Test.** tests/live/test_interrupted_vouch.py. Both tests fail without the fix. The tester's case, with and without the repeat, now has no takeover and no verified truck.

**Cost.** One more field in a status reply, which earlier releases pass over.

**Left.** Lost nodes that no knowing node can reach still serve their old state, as the known issues say.
