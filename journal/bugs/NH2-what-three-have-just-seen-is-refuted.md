# NH2: what three have just seen is refuted, if slow vehicles stand by

Found by a tester of the hearing's fixes, on 886bedf7. It is new with the fix of [KC3](KC3-a-takeover-frees-colluders-among-slow-witnesses.md), and needs no fault.

**Promise.** An object that three have seen in the last 4 s is never refuted (S5).

**How it showed.** Three vehicles list a real car for 0.5 s. Two then lose it, and the third goes on listing it. Six more stand nearby, report at 1 Hz, and have too short a range to see it.
On three nodes the car is `refuted` from about 1.2 s after it appeared, in 13 streets of 20. With three bystanders it is 5. The vehicle that still lists it is also down-weighted sooner.

**Controls.** Without the bystanders, or with the program from before the fix, nothing is refuted before 4.4 s.

**Cause.** `age` (tracker/tracks.cpp) now sets `seen_by_three` only once those who have yet to speak could not level the votes. `is_disproved` (tracker/scene.cpp) reads the same stamp, so the car loses its 4 s too, though no bystander ever denies it.

**To repeat.** Put the car at (4, 11), and the three at (-15, 0), (20, 0) and (8, 25), at 10 Hz. Give the bystanders a `range` of 8, and put them 12 to 36 m from the car.

**Fix.** The 4 s in which scenes refute nothing have a count of their own, which starts whoever has yet to speak. The tester's script passes.

**Test.** `WhatThreeHaveJustSeenIsNotRefutedThoughSlowBystandersHadYetToSpeak` in tests/region/hearing_test.cpp, which failed without the fix.
