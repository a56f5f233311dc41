# DC3: restarts let three liars get five honest witnesses flagged

Found by a tester of the last changes. It is not new: d552675 shows it too.

**The promise.** If the sensors fit their model, no fault gets an honest vehicle flagged or down-weighted. Colluders deceive only where they outnumber the honest witnesses.

**How it showed.** Three liars at 10 Hz invent a pedestrian, for 1.8 s in every 3.3 s, before five honest vehicles with exact sensors. The leader of the honest ones' region is killed and started again seven times, 4 s apart.

| honest vehicles | flagged for a hidden pedestrian |
| --- | --- |
| 2 Hz, across a boundary from the liars | all five, and two of them by the fourth restart. The phantom is then verified |
| the same, with SIGTERM | one |
| 5 Hz | one |
| 1 Hz, in step or staggered | one, and four |
| 1 Hz, with no boundary | three. One restart took one to 0.6, and the third flagged it |
| 1 Hz, and a phantom that stays | one across a boundary, and none without |
| 10 Hz | none, but one fell to 0.7. With a phantom for 0.7 s in every 1.4 s, one was flagged within 22 restarts in the one run, and none in one run of d552675 |
| 1 or 2 Hz, with no restart | none, and all kept 0.9, in four runs |

No liar was flagged in any run.

**Cause,** from a trace of every look. It needs no takeover. Each time the phantom returns, the first slow witness to report is contradicted by three, since the other four have yet to speak.
That look stands for 0.5 s. The others' later denials neither ended the run nor took the time back, and the next return came within `kPairMemoryS`, so the looks added up.

In calm traffic such a run of a person is too weak to convict, since it began with no vanishing. A new leader takes any new miss for a vanishing, which made it strong, and added its time in doubt. A phantom truck needs neither.

**To repeat.** Five nodes, and regions that meet at x = 650. Park the liars at x = 624 to 633 and the honest vehicles at 661 to 678, with a range of 48 m, and put the phantom at (644, 11). Restart the eastern region's leader, and read the dossiers.

**Fix.** A miss waits, as it does in doubt, while those that have yet to speak could level the votes. It doesn't lower the broad score meanwhile. Once they do level them, the time that waited is dropped.
Once they win, so is the run, unless the vehicle had listed the object. [DC2](DC2-a-takeover-ends-a-hearing.md)'s fix covers the first moments of a new leader.

On the two-region rig of the unit tests, 60 s each with a takeover every 4 s, an honest witness lost trust in 103 of the 144 runs in which its own region changed leader. It now does in none,
with links of up to 110 ms, a truck for the person, or liars at 1 Hz. In four generators' traffic the same number are accused as before, and no share of catches moves by over one point.

**Tests.** `TakeoversLetNoMinorityDiscreditTheDeniers` and `NorDoesATruckThatComesAndGoes` in tests/region/hearing_test.cpp.

**Attempts that failed.** Each changed only `Update::follow`, for a run of misses. Each cell is one live run of seven restarts, and counts the honest vehicles that were flagged.

| when two or more others miss the object too | 2 Hz | 1 Hz | 1 Hz, staggered | 1 Hz, no boundary |
| --- | --- | --- | --- | --- |
| drop the time in doubt, once the doubt is over | 0, and one fell to 0.5 | 5 | not run | not run |
| if they are the majority, forget the run, once the doubt is over | 2 | 1 | 4 | 2 |
| if they are the majority, drop the time in doubt, during the doubt too | 1 | 1 | 3 | 2 |

The second also caught up to 2 points fewer hidden trucks in calm traffic. The third is in the history. All three left the first look of each return counting in full.
