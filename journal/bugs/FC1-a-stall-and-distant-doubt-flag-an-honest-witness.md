# FC1: when the radio stalls, doubt anywhere in a region lets a minority get an honest witness flagged

Found by a tester of the core, in [EL1](EL1-reports-in-bunches-have-no-witnesses.md)'s fix. Before that fix it needed no doubt.

**The promise.** If the sensors fit their model, no fault gets an honest vehicle flagged or down-weighted. Colluders deceive only where they outnumber the honest witnesses.

**How it showed.** Three nodes lead `west`, `east` and `far`. In each of six streets, three eastern liars invent a truck before one eastern and five western honest vehicles, with exact sensors at 10 Hz.
The radio holds all reports for 400 to 480 ms, delivers them, and stalls again. The link from `far`'s leader to `east`'s takes 150 ms, and `far` begins 750 m from the streets.

| | eastern honest vehicles flagged for a hidden truck, of six, in each run |
| --- | --- |
| both faults | 3, 5 and 1, the first after 4 s of the lie |
| both, with stalls of 300 to 450 ms | 2, 0 and 0 |
| both, with two liars | 1 |
| stalls alone | 0, in five runs |
| the slow link alone | 0 |

**Cause,** from reading. `Engine::judge` recalls only the region's own votes (`Recall::kHeldHere`) if `doubt_.any()`, whichever neighbour or place that doubt is about. The liars' votes are then recalled, and the
punctual west's are not. Nothing stands in for them: the place is not in doubt, and `lack_late_votes` skips votes that have lapsed. The honest vehicle's reports come before the west's next views, and meet three against none.
Any absentee or lost neighbour should do as the slow link does. A vote that is left out of a recall could count as a late witness.

**To repeat.** Regions meet at x = 640 and x = 1,400. Liars stand at (664, 0), (661, 22) and (670, 11), the honest vehicle at (658, -9), and the others at (625, 0), (620, 18), (628, 28), (630, -12) and (612, 9).
All list each other, with a range of 48 m. The phantom is at (644, 11). Stall the uplink with a relay that keeps the order, and read `flags list` after 17 s.

**Fix.** A recall leaves out only the witnesses of a neighbour that is itself missing, and that ground is in doubt. Leaving out those who stand in any doubt was tried first, and failed the test: a region's own stalled vehicles put their surroundings in doubt.

**Test.** `Bunches.DoubtFarAwayKeepsNoWitnessOut` in tests/region/bunches_test.cpp. Two cases failed without the fix.
