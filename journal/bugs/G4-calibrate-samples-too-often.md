# G4: `calibrate` samples views four to five times as often as the service

Found by a review of 0.4.0's figures and code.

**How it showed.** By counting the samples of one recording in both.

**Cause.** A newcomer is known by its broad Beta, which an observing judge never updates. Mending it calls for a new fit of the trees.

**Fix.** An observing judge updates the broad Beta too. A new fit of the run trees gained nothing, so they are unchanged, and the view trees were not fitted again.

**Test.** `CalibrationSamplesAsOftenAsTheServiceDoes` in `tests/trust/census_test.cpp`.
