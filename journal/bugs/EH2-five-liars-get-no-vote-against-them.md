# EH2: five liars verify a phantom before any number of honest witnesses

Found by raising the number of liars in the scene of [DC3](DC3-restarts-let-a-minority-flag-honest-witnesses.md).

**The promise.** Colluders deceive only where they outnumber the honest witnesses.

**How it showed.** There is no fault. Five or six vehicles invent a pedestrian, among nine honest ones that see the place clearly. It was verified for as long as it lasted.

**Cause.** To save rays, a vehicle cast no vote on a person or a car that five others saw.

**Fix.** It casts none only if those that see the object outnumber by five those that miss it or have yet to speak.

**Test.** `ManyLiarsVerifyNoPhantomBeforeMoreDeniers` in tests/region/hearing_test.cpp.
