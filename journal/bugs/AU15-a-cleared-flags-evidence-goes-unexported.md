# AU15: a cleared flag's evidence goes before it is exported

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A flag is cleared, and its region then raises 270 more. The first `audit --evidence` lacks the cleared flag's evidence, and neither it nor `status` says so.

**Cause, from reading 0.7.0.** A region keeps the evidence of closed flags only among its latest 256 (`Archive::kMostClips`), whatever their age. The export passes over older ones in silence.

**Fix.** It is not fixed.

**Test.** No test yet.
