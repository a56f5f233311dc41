# QR4: a cut-off archive lacks a quiet road's scenes, and declares no hole

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** The archive is cut off from the leader of a road on which no vehicle reports, while a car in the next region lists a cyclist there. All of that road's scenes are missing, and `archive show` exits with 0. Another tester found the same as OP4.

**Cause, from reading 0.7.0.** `HoleFinder::hear` withdraws a hole if the region's count of reports is unchanged, though neighbours' reports make scenes too.

**Fix.** It is not fixed.

**Test.** No test yet.
