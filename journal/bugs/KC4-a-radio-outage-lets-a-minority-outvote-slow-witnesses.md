# KC4: after the radio is out for 2 s, a minority outvotes witnesses that report once a second

Found by a tester of the core, on 80c963b. It is what the fix of [FC5](FC5-a-stall-lets-a-minority-verify-a-phantom.md) leaves.

**The promise.** Colluders deceive only where they outnumber the honest witnesses. Senders at 1 to 5 Hz are understood.

**How it showed.** The scene is [KC1](KC1-a-takeover-verifies-a-phantom-among-thinned-witnesses.md)'s, but the five witnesses send whole lists at 1 Hz. No node fails. The radio loses every vehicle's reports alike, for 1.5 to 5 s.
Once it is back, the three liars' phantom car is `verified` for up to 0.6 s, in scenes that are neither degraded nor truncated. That was so in 9 and 10 of 20 streets after 2 and 3 s, and in two after 1.5 s.
If the three hide a real car, it is `refuted` in 4 streets after 2 s and in 6 after 5 s, also unmarked. Most wrong scenes come 1.2 to 1.6 s after the radio is back, when every witness has reported.

**Controls.** No scene is wrong with no fault, with witnesses at 2 or 10 Hz, or if every node is paused for 3 s or down for 4 s instead.

**Cause,** from reading the code, and not traced. `is_held_up` (tracker/hearings.cpp) waits for a lapsed witness for one second only, and reports that never arrive make no absentees. So the liars, who are heard first, meet nobody who is yet to speak.
The timing suggests a second cause: after so long a gap a witness's interval is unknown, so its first votes lapse before its next report, and it counts as having spoken.

**To repeat.** Use KC1's scene with those witnesses, each at its own phase. Drop every datagram from the vehicles from 8 s to 10 s, and read the car's status in `drive`'s log.

**Fix.** Both causes were real. While a region hears nobody, `Hearings` remembers its witnesses, for up to 10 s, and awaits them for 1.26 s once anybody is heard again. Each one's first votes then stand for as long as its last ones did.
On real nodes, wrong streets of 20 fell from 11 to none for the phantom after 2 s. For the hidden car after 5 s, they fell from 6 to 3 with the first half of the fix, and to none with both.

**Cost.** After such a silence, a new object waits up to 1.26 s for witnesses that have driven off.

**Left.** An outage that spares some of a region's vehicles is no silence, so the others are awaited for a second only, as before. `SoAreThoseOfOneStreetWhileAnotherIsStillHeard` shows it, and is expected to fail.

**Tests.** `WitnessesAreAwaitedAfterALongOutageOfTheRadio`, `ThreeHidersRefuteNothingAsSlowWitnessesReturnFromALongOutage` and `WitnessesThatLeftInAnOutageAreNotAwaitedForLong` in tests/region/hearing_test.cpp.

**Since fixed,** by [one roll of witnesses](../one-roll-of-witnesses.md). That test now passes.
