# TO5: once the flags take 1.5 s to fetch, the audit can't be exported

Found by a tester of 0.4.0.

**Promise.** `audit` exports every flag and every operator's act. A region keeps 8,192 flags and as many events, and `--timeout` says
how long to wait.

**How it showed.** There is no fault. A region has 3 MB of events, and the nodes' links have 10 Mbit/s. `audit --timeout 12` exits with 1, says
that the region "did not answer", and exports no flag, in 2 runs of 2. So it did with 2.2 MB and `--timeout 20`, while `status` showed the region served.
The test uses 1,500 long reasons to stand for a long history.

**Control.** At 100 Mbit/s it exits with 0.

**Cause.** `Desk::ask_for_flags` (src/tools/console/desk.cpp) gives each round `kAttempt`, 1.5 s, and drops an answer that comes later.
The next round asks for everything again, behind the answer that is still on its way. `--timeout` only adds rounds. `flags list`,
`flags show`, every decision and the console read the ledger in the same way.

**Fix.** Each node is first asked for its status, and has 1.5 s for that. One that answers has all that is left of `--timeout` to send its flags,
or a minute in the console. So a paused node holds a reading up no longer than it did. It costs a round trip.

**Test.** `tests/live/test_long_audit.py`. Its reasons now differ, since a repeated decision is recorded once.
