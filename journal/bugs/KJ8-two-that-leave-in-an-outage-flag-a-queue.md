# KJ8: an outage still flags an honest car in a queue, if two things leave its view meanwhile

Found by a tester of the judge's last fixes. It is what the fixes of EV9 and [GH4](GH4-an-outage-flags-a-queue-that-pulls-away.md) leave. 0.4.0 has it too.

**The promise.** No fault gets an honest vehicle flagged or down-weighted.

**How it showed.** The queue is EV9's. All three nodes are killed, and started 1.2 s later. Meanwhile two cars beside the vehicle drop out of its list, and it first lists car A, which they had covered.
It was flagged for an altered car 3.8 s after the kill, in one of two runs, in three of three with a restart after 2 s, and in one more with two people for the cars. With no outage it keeps 0.9. In `replay`, 3 s of silence does the same if two leave, and not if one does.

**Cause,** from reading. `Reckoning` gives any free place to any missed object within its gate, of whatever class. B, which was never listed, takes a place that one of the two has left, and seems to have vanished as A appeared.

**To repeat.** In EV9's scene, let the vehicle alone list cars at (6, 3.2) and (0, 3.2) until 8.5 s, and A only from then. Kill the nodes at 7.8 s.

**Fix.** The two halves of a jump were measured differently. The object had vanished if it could have reached any free place, at up to 3 m/s², but the sighting was new unless its own course led back to a place.
After an outage, a jump now also needs the object's course to lead back to a place. A plain miss keeps the wide gate, which [GH3](GH3-an-outage-frees-the-hider-of-a-car-that-pulls-away.md) needs.
Storing each place's class would have mended only the case of the two people.

**Cost.** A car that leaves its course in an outage, and is moved in the same outage, is judged as a moved car that did not jump. That needs a view of it, or witnesses that deny the sighting.

**Test.** `LongOutage.InWhichTwoCarsLeaveItsViewMakesNoJumpOfTheOneThatTheyUncover` in tests/fusion/last_list_test.cpp, which failed without the fix.
The tester's script, with a restart after 2 s, flagged the vehicle in one live run without the fix, and not in one with it.
