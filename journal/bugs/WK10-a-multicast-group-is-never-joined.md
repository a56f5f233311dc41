# WK10: a multicast group is never joined

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A gateway's `listen` takes a multicast address. It hears nothing, and is healthy.

**Cause, from reading 0.7.0.** `bound_socket` binds the address, and neither joins the group nor refuses it.

**Fix.** It is not fixed.

**Test.** No test yet.
