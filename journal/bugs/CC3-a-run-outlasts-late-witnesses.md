# CC3: on a slow link, an honest vehicle is flagged though late witnesses bear it out

Found by a tester of the fixes for cuts. It is new with the second fix of [YC3](YC3-a-slow-link-keeps-a-region-in-doubt.md).

**The promise.** If the sensors fit their model, no fault gets an honest vehicle flagged.

**How it showed.** The link between two leaders takes 120 ms each way. An honest vehicle lists a walker by the boundary, and two colluders beside it hide the walker. Four honest witnesses beyond the boundary
list it too, but a little later. The honest vehicle is **flagged** for a phantom 2.5 s after the walker appears, with "seen by 0 of 2", when the four have been listing it for over a second.

| the four witnesses | flagged | with no delay | on d552675, with the delay |
| --- | --- | --- | --- |
| 10 Hz, and they see it 1.2 s later | 2 of 2 | 0 of 2 | 0 of 1 |
| 1 Hz, in step, and they see it at once | 4 of 4 | 0 of 2 | 0 of 2 |
| 2 Hz, in step, and they see it at once | 2 of 3 | 0 of 1 | 0 of 1 |

Nobody was flagged if they saw it 0.8 s later, or if their slow reports were staggered.

**Cause,** from reading the code. Until the late witnesses list the walker there is now no doubt, so the run passes `kUpheldS`. `Update::disagree` then lets it go on "by the word of those that are left".
That rule is for witnesses who upheld the run and then fell silent. These are heard to contradict it, and with a prompt link their votes end it. Before, the doubt was there from the start, so no run was upheld.

**To repeat it.** The cast of AC2, with a boundary between the three and the four, and the delay from 4 s before the walker.

**Fix.** An upheld run goes on in doubt only while no late witness sides with the vehicle. Otherwise it waits, as any other run does.

**Test.** `SlowLink.NorDoTheyIfTheSecondersSeeItLater`, at three delays and two rates.
