# XC7: among slow witnesses, a change of leader costs a phantom's run seconds

Found by an independent tester. It has the same root as [XC5](XC5-a-handover-outvotes-slow-witnesses.md).

**The promise.** A vehicle that steadily invents an object is caught within 3 s, even if it changes leader every second, and an outage adds at most half a second. Senders at 1 to 5 Hz are understood.

**How it showed.** A vehicle invents a pedestrian, whom two of four witnesses can deny. The witnesses report once a second. 1.8 s into the lie the leader gets SIGTERM and hands over, and the liar is caught after 6.4 s.
It showed in every run. With a handover every second its trust rose, and it was not caught while they lasted. At 12 m/s that was so with witnesses at 2 Hz, or thinned ones, too.

**Control.** With no handover it is caught in 2.7 s. Among witnesses at 10 Hz the handover adds at most 0.1 s.

**Cause,** from reading the code. The new leader has no votes until the witnesses report again, and `Tracker::locate` lets a slow sender's first vote lapse after 260 ms. `Update::follow` (trust/pairs.cpp) takes that silence to mean that none can look,
and lengthens the run with no evidence, which weakens or ends it. Only a neighbour's missing votes put a place in doubt.

**Fix.** A sender's first votes at a new leader stand for the time since its last report, which its dossier gives. For 1.26 s after judging resumes, a run of 0.5 s or more
that no witness has yet answered is carried on with its evidence as it was. It still convicts only on a report that witnesses contradict.

**Tests.** `test_a_phantoms_run_goes_on_through_a_handover_among_slow_witnesses` in tests/live/test_lost_runs.py, and tests/fusion/resuming_test.cpp with a new leader every second.
