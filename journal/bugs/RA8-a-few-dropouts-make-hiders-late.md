# RA8: 3% of dropouts make hiders in the open late

Found by a tester of 0.6.0.

**How it showed.** Six to ten of twenty took 3.1 to 3.6 s.

**Cause.** A make's rate of misses slowed a run, as if its misses lasted.

**Fix.** It does not slow that of a truck which vanished within 27 m, if the make is seen to have no more long errors of any kind, or error of place, than the model's least. Asking only about lapses accused one more of 721 honest vehicles with research-grade sensors. All twenty are caught within 2.9 s.

**Test.** `test_dropouts_that_never_last_excuse_no_hider` in tests/live/test_plain_lies.py.
