# G17: CI skipped 31 live fault tests, and every upgrade from a release

Found by a review of 0.4.0's tests.

**How it showed.** The tests ran only under `scripts/fault-campaign`, which nobody ran on 0.4.0's final code. Nothing tested that a backdater loses its weight.

**Cause.** They are slow, and each release must first be built from its commit.

**Fix.** `scripts/test live` no longer skips the fault tests. `scripts/build-releases` builds 0.1.0 to 0.4.0 from the history, and `.ci/run` gives them to the tests that
upgrade. The eleven-minute test of working off runs beside the others. To keep the time down, the longest files are spread over the workers. A test that passes
now deletes its files, since ten of these files alone left over 9 GB.

**Tests.** The two `AVehicleThatKeepsBackdating...` tests in tests/region show that a backdater loses its weight. Tests that cut cables are still skipped wherever
network namespaces can't be made.
