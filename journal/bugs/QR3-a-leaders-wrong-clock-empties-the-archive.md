# QR3: a leader's wrong clock empties the archive

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** Two cars drive at night in a region whose leader's clock is an hour slow. `archive show` for that time gives no report and no scene, and exits with 0. A clock that is an hour fast or 20 s slow does the same.

**Cause, from reading 0.7.0.** `block_of` (console/archivist.cpp) files a block under its leader's time. Idle leaders attest no time, so the other nodes never correct that one.

**Fix.** It is not fixed.

**Test.** No test yet.
