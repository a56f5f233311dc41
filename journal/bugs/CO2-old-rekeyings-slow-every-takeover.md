# CO2: old rekeyings slow every takeover

Found by a tester of 0.7.0, whose figures these are. In 0.8.0 the case could not be staged: on two cores, its fourth to sixth `rekey` failed. OP5, which has the same cause, still shows.

**How it shows.** A fleet of 20,000 has been rekeyed six times, on three nodes with 120 regions. One crash then cost every vehicle about a second of scenes, and a power cut 5 to 28 s. A tenth `rekey` cost up to 12 s with no fault.

**Cause, from reading 0.7.0.** Each new `Leadership` calls `erased_in` and `readmitted_in`, which hash the name of every rekeying in the cluster's history, on the serving thread. The tester's profile bears this out. Leases run out meanwhile, which brings more takeovers.

**Fix.** It is not fixed.

**Test.** No test yet.
