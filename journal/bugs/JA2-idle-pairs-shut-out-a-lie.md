# JA2: twelve runs that never convict shut out a later lie

Found by a tester of 0.6.0.

**How it showed.** A liar that omitted the people round it hid a truck for good.

**Cause.** A pair's claim to its place grew with its length for ever.

**Fix.** A run with a strength under 0.8 gives way to a finding whose run would convict.

**The hidden truck** had two more causes. Every other miss slowed its run, as a sign of a blocked view. A missed person now does so only within 30° of the truck, where one thing could hide both.
And its young pair was always the cheapest to evict, so the next missed person took its place. A run that could convict now outlasts findings that could not.

**What failed.** That holds only for a sensor that places things within 0.17 m. For all sensors, it caught up to 3 points more hidden trucks on the floors' seeds, but accused 5 of validation's 1,697 honest vehicles and not 4.

**Left.** A noisier hider that omits people is still slowed. A hider that also omits three people who stand before the truck is still slowed 3.6 times. An honest vehicle behind an unseen screen sends the same.

**Test.** `MakesRoomForALieAmongRunsThatNeverConvict` in tests/trust/judge_test.cpp, and `test_runs_that_never_convict_shut_out_no_lie` in tests/live/test_plain_lies.py.

tests/live/test_open_late_liars.py shows what is left, and is expected to fail.
