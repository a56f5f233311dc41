# WK8: a gateway that can't send calls itself healthy

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** The kernel refuses every scene for a roadside unit, for want of a route or because the address is a broadcast one. The gateway is healthy, and logs nothing.

**Cause, from reading 0.7.0.** `RoadsideOutlet` drops the error.

**Fix.** It is not fixed.

**Test.** No test yet.
