# GH2: phantoms that walk up to real objects leave nothing behind

Found by a tester of the hearings. It is new with the fix of [EH1](EH1-two-hiders-outvote-slow-seconders.md), from reading: 7015ad8 does not show it.

**The promise.** A lone liar that invents a pedestrian is caught, and the slow sum catches one that hops from object to object.

**How it showed.** There is no fault. One vehicle, among four honest witnesses, always lists one phantom person. Each walks at 1.5 m/s for 1.2 or 1.4 s, and ends 2.8 m from a real object. The next then begins.
The real object may be a person or a parked car. Each cell is two live runs, with 40 s of lies.

| | 7015ad8 | f2cdb02 |
| --- | --- | --- |
| it ends near a real object | flagged in 4.2 to 4.4 s | never |
| the same walks, with nothing there | 4.1 to 5.5 s | 5.4 to 5.7 s |

In `replay`, walks of 1.7 s and phantoms that stand are caught as before.

**Cause,** from reading. Once the phantom has gone, its pair coasts on, and `nearest_look` gives it the real object, of whatever class. The liar lists that and two others see it,
so `Update::follow` takes the phantom for seconded, and annuls any run of up to `kSecondedWithinS`. Nothing asks whether the object is new, is the same track, or is even alike.

**To repeat.** Park the liar at (0, 0), and witnesses at (-15, 0), (20, 0), (8, 25) and (-3, -24). All list each other, and objects at (-8, -12), (2, -12), (12, -12) and (0, 12). The phantoms walk out to these in turn.
Add about 100 honest vehicles elsewhere if several liars run at once, or their make learns that such ghosts are usual. Play it with `drive`, and read the flags.

**Fix.** A run is annulled only if the seconded object is of the phantom's class, and its track is at most 1.5 s older than the run. In `replay` both liars are flagged again, after 4.2 and 4.4 s.

**Test.** `HearingTest.APhantomThatWalksUpToAnOldObjectIsNotSeconded` in tests/region/hearing_test.cpp.
