# DS4: a look-up makes a hole in the archive

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** While the name server does not answer for one node's name, an enrolment costs the archive a third of a short run's reports. The hole is declared.

**Cause, from reading 0.7.0.** For each new cluster file, link/operator_client.cpp calls `resolve_hosts` on its only network thread.

**Fix.** It is not fixed.

**Test.** No test yet.
