# OP5: old rekeyings stall every publication and restart

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** After a fleet of 40,000 was rekeyed three times, `nodes restart` left gaps of up to 3.3 s, and one `enrol` of up to 1.6 s.

**Cause, from reading 0.7.0.** That of CO2. `Host::on_cluster` does the same work for each new cluster file.

**Fix.** It is not fixed.

**Test.** No test yet.
