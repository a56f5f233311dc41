# G17: CI skips the campaign's fault tests and the upgrades

Known since 0.4.0. **Mostly open.**

**What CI runs.** The fault simulator's fixed seeds, the live fault tests that are not marked `campaign_only`, and two seeds of random faults on real nodes.
tests/live/test_format.py opens kept directories of store formats 1 to 3. The two `AVehicleThatKeepsBackdating...` tests in tests/region show that a backdater loses its weight.

**What it skips.** The tests marked `campaign_only`, tests/live/test_worked_off.py, and every test that needs a released program in `HARBORLINE_RELEASED`. So it never
upgrades a running cluster from a release. Tests that cut cables are skipped too wherever network namespaces can't be made.

**Why.** The skipped tests are slow, and each release must first be built from its commit. Adding them to CI was not tried.

`scripts/fault-campaign` runs most of them by hand. It builds 0.1.0 to 0.4.0. It leaves out some newer files that need a released program,
such as tests/live/test_upgraded_model.py.
