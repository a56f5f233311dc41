# KJ8: an outage still flags an honest car in a queue, if two things leave its view meanwhile

Found by a tester of the judge's last fixes. It is what the fixes of EV9 and [GH4](bug-GH4-an-outage-flags-a-queue-that-pulls-away.md) leave. 0.4.0 has it too.

**The promise.** No fault gets an honest vehicle flagged or down-weighted.

**How it showed.** The queue is EV9's. All three nodes are killed, and started 1.2 s later. Meanwhile two cars beside the vehicle drop out of its list, and it first lists car A, which they had covered.
It was flagged for an altered car 3.8 s after the kill, in one of two runs, in three of three with a restart after 2 s, and in one more with two people for the cars. With no outage it keeps 0.9. In `replay`, 3 s of silence does the same if two leave, and not if one does.

**Cause,** from reading. `Reckoning` gives any free place to any missed object within its gate, of whatever class. B, which was never listed, takes a place that one of the two has left, and seems to have vanished as A appeared.

**To repeat.** In EV9's scene, let the vehicle alone list cars at (6, 3.2) and (0, 3.2) until 8.5 s, and A only from then. Kill the nodes at 7.8 s.
