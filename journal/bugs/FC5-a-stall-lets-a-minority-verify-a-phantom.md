# FC5: after the radio stalls, a minority verifies a phantom before the next region's votes are back

Found by a tester of the core. It was more common before [EL1](EL1-reports-in-bunches-have-no-witnesses.md)'s fix.

**The promise.** Colluders deceive only where they outnumber the honest witnesses.

**How it showed.** The vehicles are [FC1](FC1-a-stall-and-distant-doubt-flag-an-honest-witness.md)'s: three eastern liars, and six honest vehicles of which five are western. The radio stalls for all alike,
for 300 to 450 ms at a time. Fresh eastern scenes then show the phantom as verified now and then, for a frame or two.

| | such scenes in a run of 17 to 30 s |
| --- | --- |
| nothing else wrong | one, unmarked, in about one run of four |
| 35 ms between nodes | 8 and 6, of which one each was unmarked. An honest vehicle was also flagged once |
| a crowd of 300 in the west, on shared cores | 15, of which 10 were unmarked, and 3 and 0 in two more runs |
| any of these with no stall | none |

**Cause,** from reading, and not traced. All votes lapse in the stall. The liars' reports are then fused and answered before the west's views arrive. `Hearings` waits only for voters that are still `counted`, and the west's batches
are punctual, so nothing is in doubt. A neighbour's witnesses whose votes have just lapsed could count as yet to speak.

**To repeat.** As FC1, with no third region and 35 ms on each link between nodes. Read the eastern honest vehicles' scenes.

**Fix.** A trace on the two-region rig showed a second cause: a neighbour's misses lose their weight up to 45 ms before the liars' own sightings do.

- A witness whose votes lapsed within the last second has yet to speak, and so has one whose miss may lapse before the next count.
- A track that nobody has listed for as long as a vote stands is heard anew when a sender returns to it.
- A hearing stays open while three list the object and as many deny it. Without that, 900 stalls in a row still verified it a few times.

**Cost.** A new object near vehicles that have just stopped reporting waits up to a second for them, if they are enough to level the votes.

**Test.** `ARadioThatStallsEndsNoHearing` in tests/region/hearing_test.cpp. It fails without the fix.
