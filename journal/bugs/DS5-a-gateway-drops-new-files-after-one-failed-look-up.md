# DS5: a gateway drops its new files after one failed look-up

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A gateway gets new files while the name server is down. It does not apply them once the name server is back, and goes on showing the trouble.

**Cause, from reading 0.7.0.** `KeyFiles` counts the files as read before they have been applied.

**Fix.** It is not fixed.

**Test.** No test yet.
