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

**Likely cause,** from reading. After a takeover the honest misses are gone, and the first to report is contradicted by three. That is in doubt, so its time goes to `doubted_s`. When the others are back they outvote the liars,
but that does not end the run or drop that time: a hidden object that the vehicle doesn't list keeps its pair for `kPairMemoryS`. The next look that is witnessed against it gains all of it. There is such a look whenever the phantom
returns, for whoever reports first, since the judge does not wait for those that have yet to speak. There is another just after a takeover, before slow witnesses are overdue ([DC2](bug-DC2-a-takeover-ends-a-hearing.md)).
One flag came 0.15 s after the phantom returned, 5 s after the last restart, on one look.

**To repeat.** Five nodes, and regions that meet at x = 650. Park the liars at x = 624 to 633 and the honest vehicles at 661 to 678, with a range of 48 m, and put the phantom at (644, 11). Restart the eastern region's leader, and read the dossiers.

**Open.** No fix has been tried. `HearingTest.TakeoversLetNoMinorityDiscreditTheDeniers` in tests/region/hearing_test.cpp is expected to fail.

**Attempts that failed.** Each changed only `Update::follow`, for a run of misses. Each cell is one live run of seven restarts, and counts the honest vehicles that were flagged.

| when two or more others miss the object too | 2 Hz | 1 Hz | 1 Hz, staggered | 1 Hz, no boundary |
| --- | --- | --- | --- | --- |
| drop the time in doubt, once the doubt is over | 0, and one fell to 0.5 | 5 | not run | not run |
| if they are the majority, forget the run, once the doubt is over | 2 | 1 | 4 | 2 |
| if they are the majority, drop the time in doubt, during the doubt too | 1 | 1 | 3 | 2 |

The second also caught up to 2 points fewer hidden trucks in calm traffic. The third is in the history. So the time in doubt is not the whole cause. Next, make a miss wait for the witnesses that have yet to speak,
as verification does since BR1, and count slow ones as missing from the takeover on (DC2).
