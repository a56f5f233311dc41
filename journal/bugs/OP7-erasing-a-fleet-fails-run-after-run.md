# OP7: erasing a fleet fails run after run

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** On a healthy cluster, an `erase` of about 2,000 vehicles that witnessed each other's flags exits with 1 after 70 s. So does its repeat.

**Cause, from reading 0.7.0.** `erasure_of` rewrites a flag from the committed state once for each witness, so the rewrites of one commit undo each other. The passes that this takes outlast `--timeout`.

**Fix.** It is not fixed.

**Test.** No test yet.
