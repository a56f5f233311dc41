# G5: a vehicle has a voice in the rates that judge it

Found by a review of 0.4.0's figures and code.

**How it showed.** By reading the code.

**Cause, from reading.** The census leaves out no group when it gives a vehicle its rates.

**Fix.** None yet.

**Test.** `OpenBugs.AVehicleHasNoVoiceInTheRatesThatJudgeIt` in `tests/trust/open_bugs_test.cpp`, expected to fail.
