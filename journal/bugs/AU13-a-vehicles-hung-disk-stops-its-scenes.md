# AU13: a vehicle's hung disk stops its scenes

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** While a vehicle's own disk hangs, its scenes stop at the next segment: 15 of 120 reports were answered. A full disk does no such harm.

**Cause, from reading 0.7.0.** `keep_frames` (client/client.cpp) waits for its write without a limit.

**Fix.** It is not fixed.

**Test.** No test yet.
