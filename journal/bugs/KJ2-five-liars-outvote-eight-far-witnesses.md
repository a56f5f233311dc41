# KJ2: five liars get a phantom verified before eight witnesses that are 35 to 48 m off

Found by a tester of the judge's last fixes. The fix of [GH5](GH5-real-people-in-a-crowd-are-unverified.md) brought it back. 0.4.0 has it too.

**The promise.** Colluders deceive only where they outnumber the honest witnesses.

**How it showed.** There is no fault. Five liars invent a person before eight honest vehicles with exact sensors and nothing in the way. On three nodes she was verified in 88 and 95 of 126 scenes, and nobody was flagged.
With four liars she is refuted, and three of them are flagged in 2.7 s. In `replay` it also shows with ten witnesses at 48 m, and for a rider with eight at 25 to 45 m.

**Cause.** Once five see a person, `Looks::list_misses` casts no miss that is not `covered`, and an open view of a person at about 40 m is not. So the fifth liar takes away most of the votes that had refuted her.
A build without that rule never verifies her. The rule could be kept for views that have something in the way, or for objects that were verified while every miss still counted.

**To repeat.** Put the phantom at (0, 0) from 4 s, the liars 14 m from it at 2.0 to 3.7 rad, and the witnesses evenly from -1.4 to 1.4 rad, each at a random 35 to 48 m. All list each other.

**Fix.** The rule holds only for a view with something in the way. A plain view casts its vote however far off the object is. In GH5's junction, unverified pedestrians went from 21,366 to 21,373, so that gain is kept.

**Test.** `HearingTest.FiveLiarsVerifyNoPersonBeforeEightFarWitnessesWithAPlainView` in tests/region/hearing_test.cpp, which failed without the fix. The tester's script passes.

**A regression, and its fix.** A tester then had six near vehicles see a real person, and eighteen far ones miss her. The far votes got the six flagged, and she was refuted. So five or more that list a person or a car are now convicted only by more good views than that.
Far votes still keep her unverified. `PhantomOfSix.ConvictsOnlyByAsManyGoodViews` in tests/trust/phantoms_test.cpp shows it, and the tester's scene passes.
