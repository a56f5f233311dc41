# JA2: twelve runs that never convict shut out a later lie

Found by a tester of 0.6.0.

**How it showed.** A liar that omitted the people round it hid a truck for good.

**Cause.** A pair's claim to its place grew with its length for ever.

**Fix.** A run with a strength under 0.8 gives way to a finding whose run would convict.

**Left.** A hidden truck now gets a pair, but the other misses slow its run up to 3.6 times, since they may show a blocked view. That case of the test is expected to fail.

**Test.** `MakesRoomForALieAmongRunsThatNeverConvict` in tests/trust/judge_test.cpp, and `test_runs_that_never_convict_shut_out_no_lie` in tests/live/test_plain_lies.py.
