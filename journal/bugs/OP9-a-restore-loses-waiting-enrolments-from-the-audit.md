# OP9: a restore loses waiting enrolments from the audit

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** A vehicle is enrolled while the nodes are down, and a later backup is restored in a new directory. The vehicle is listed, but the `audit` has no row for its enrolment.

**Cause, from reading 0.7.0.** `take_backup` leaves out `vehicles.acts`, where such an enrolment waits to be published.

**Fix.** It is not fixed.

**Test.** No test yet.
