# WK8: a gateway that can't send calls itself healthy

Found by a tester of 0.7.0, whose figures these are. It has not been shown again in 0.8.0, and no change was made for it.

**How it shows.** The kernel refuses every scene for a roadside unit, for want of a route or because the address is a broadcast one. The gateway is healthy, and logs nothing.

**Cause, from reading 0.7.0.** `RoadsideOutlet` drops the error.

**Fix.** It is not fixed.

**Test.** No test yet.
