# CN14: an unset clock aborts a gateway

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A gateway that publishes CPMs aborts if its clock and its node's are both before 2004.

**Cause, from reading 0.7.0.** `cpm::encode` throws for such a time, and the publishing thread does not catch it.

**Fix.** It is not fixed.

**Test.** No test yet.
