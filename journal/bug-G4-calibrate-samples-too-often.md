# G4: `calibrate` samples views four to five times as often as the service

Found by a review of 0.4.0's figures and code.

**How it showed.** By counting the samples of one recording in both.

**Cause, from reading.** A newcomer is known by its broad Beta, which an observing judge never updates. Mending it calls for a new fit of the trees.

**Fix.** None yet.

**Test.** `OpenBugs.CalibrationSamplesAsOftenAsTheServiceDoes` in `tests/trust/open_bugs_test.cpp`, expected to fail.
