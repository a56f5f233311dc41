# GH3: an outage frees the hider of a car that pulls away

Found by a tester of the hearings. It is new with the fix of [EV9](EV9-a-takeover-flags-a-car-in-a-queue.md), from reading: 7015ad8 does not show it.

**The promise.** A vehicle that steadily hides an object is caught within 3 s, and an outage adds at most half a second. No fault leaves a liar more trust than it would have had.

**How it showed.** A queue pulls away at 2.5 m/s², and all three nodes are killed as it starts, and started 1.2 s later. Half a second into the outage, one vehicle stops listing a car that it had listed for 10 s.
Three honest witnesses see that car. The times are from the first lie, which lasts 21 s, in three live runs each.

| hidden | 7015ad8 | f2cdb02 | f2cdb02, no outage |
| --- | --- | --- | --- |
| a car, with exact sensors | 3.5 s | never | 2.7 s |
| a car, with 2% of sightings lost | 3.8 to 8.3 s | never | 3.0 s |
| a truck, with 5% lost | 2.8 to 3.2 s | 3.3 s twice, and 6.4 s | 2.5 s |
| a car in a queue that stands | 3.5 s | 3.1 to 3.6 s | 2.7 s |

It did not show in one run with only the leader killed, nor in one with the nodes started after 0.7 s.

**Cause,** from reading. `LastList::has` takes the object back along its present velocity, with a gate that grows in step with the list's age. An object that speeds up is off by half its acceleration times the square of that age,
which is 5 m after 2 s, and the gate is under 3.5 m. So the miss is no vanishing, and a car that was never listed is hardly judged. `cast_adrift` allows 3 m/s² for the same question.

**To repeat.** The liar is at (0, 0), witnesses at (-15, 0), (20, 0) and (8, 25), the car at (4, -14), and other cars at (-25, 12) and (30, 14). All speed up eastwards together for 4 s, from 10 s into the recording. Play it with `drive`, and kill the nodes then.

**Fix.** Each object that the report lists takes its own place out of the last list. A missed object has also vanished if it could have come from a place that is left, at up to 3 m/s². Widening the gate alone would take a car in a queue for its listed neighbour, which is EV9 again.

**Test.** `LongOutage.FreesNoHiderOfACarThatPullsAwayInIt` in tests/fusion/last_list_test.cpp, which failed without the fix.
