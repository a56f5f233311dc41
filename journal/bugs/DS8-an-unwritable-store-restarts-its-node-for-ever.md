# DS8: one unwritable file restarts its node for ever

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A node can't write one of its store's files. Every 5 s it says that the disk works again, and restarts. That writes about 260 GB a day.

**Cause, from reading 0.7.0.** `DiskThread::probe` tries another file than the one that failed, and never backs off.

**Fix.** It is not fixed.

**Test.** No test yet.
