# NJ5: three or more that share an error and report first get the correct majority flagged

Found by a tester of the judge's last fixes. The flags are new with the fix of [KV7](KV7-two-displaced-vehicles-down-weight-the-rest.md). The loss of weight is what that fix leaves.

**Promise.** Honest vehicles are not flagged (B10), where they outnumber the rest (A8).

**How it showed.** Four of ten vehicles share an error of position of 15 m, and report 2 s before the six correct ones. All six are flagged within 5 s, five of them for altered objects, in two runs on three nodes. The four keep 0.9.
With three of nine and 4 m, five of the six correct ones fall under 0.5, in one run on three nodes.

In `replay`, 43 random layouts had three to five such vehicles, always a minority, with errors of 3 to 15 m. They came first, or the rest were silent for 4 s.
Correct vehicles were flagged in 14, against 1 before the fix. They were flagged or down-weighted in 31, against 42. With two such vehicles none was flagged, and they were down-weighted in 4 of 36, against 33.

**Controls.** Nobody is flagged without the error. The program from before the fix flags nobody in the first layout, and down-weights the six after 16 s.

**Cause,** from reading alone. `is_of_the_majority` in src/service/trust/bearings.cpp lets a vehicle be judged while the few are still its only witnesses.
It also backs only sightings that under two witnesses see, so it stops holding once two of the majority have weight, and three or more that came first then outnumber those.
Before the fix of GJ5, most such layouts ended with every object verified twice, and all vehicles kept their weight.

**To repeat.** Stand ten cars on a ring of about 25 m among five other objects, each listing all the rest at 10 Hz. Start four of them 2 s early, with one offset added to their positions. Try several layouts.

**Fix, in part.** A sighting counts as backed for as long as its witnesses are no more than the other side's vehicles, and not only while they are under two. Of the tester's 43 layouts, correct vehicles were then flagged in 2, and flagged or down-weighted in 5.
A shift of over 10 m is now also tried for a report that seems to fit, if two witnesses deny the sender's body.

**Left open then,** and since ended by [one search for a shift](../one-search-for-a-shift.md). The tester's first layout still ends in flags. There, two of the four keep their weight for 1.5 s. Why the majority's runs outlast that is not traced.

**Test.** `WidelySharedError` in tests/fusion/shared_errors_test.cpp, which failed without the fix. At 9 and 15 m it expects flags still.
