# VB2: an SDSM sender that has backed up is taken to face backwards

Found by a tester of the clients, in 0.6.0.

**Promise.** An object is refuted only by witnesses that miss it in clear view, and honest vehicles are not flagged.

**How it showed.** Two SDSM cars with a `fov` of 120 back up by 2.5 m and stand. A real person behind them, whom a third car sees, was refuted in every scene, and the third car was flagged for a
phantom, in 3 runs of 3. If they don't back up, she is unverified and nobody is flagged. In one further run, a single fix that was 1 m out turned a standing 16.5 m truck across its road, in the
scenes, for the remaining 6 s.

**Cause, from reading.** `Motion::complete` gives the direction of the last movement of over 2 m/s as a known heading, and keeps it for as long as the vehicle stands. So a slow turn should leave a
wrong one too.

**Fix.** A heading is taken from movement only above 5 m/s, at which nobody backs up, and only if both halves of the baseline agree, which one bad fix does not. Below that it is followed in steps of 3 m, forwards or backwards, and forgotten if a step lies across it. A sender that has never gone so fast has no heading.

**Test.** `test_cars_that_have_backed_up_refute_nobody_behind_them` in tests/live/test_open_gateway_judging.py.
