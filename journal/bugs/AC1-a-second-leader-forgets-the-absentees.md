# AC1: a change of leader during a cut forgets the missing witnesses

Found by a tester of the core. It is [XC4](XC4-witnesses-cut-off-with-a-follower.md) again, once the leader changes.

**The promise.** Cutting a node off or restarting one never makes an answer wrong, and no fault gets an honest vehicle flagged.

**How it showed.** Five nodes serve one region. An active follower is cut off with four of five honest witnesses, and answers them alone. Two seconds later the leader
gets SIGTERM or SIGKILL, or is drained. Then:

- A real pedestrian comes, whom the five see and two others hide. She is `refuted` within 0.4 s, and the fifth honest vehicle is flagged for a phantom. The flag outlasts the cut.
- Or three vehicles invent a pedestrian, whose five deniers are with the follower. She is `verified` within 0.2 s.

The scenes are fresh and not degraded. They are marked truncated. It showed in every run.

**Control.** With the same cut and no change of leader she stays `unverified`, and nobody is flagged.

**Cause,** from reading the code. `Absentees::judged_since_` is not stored. A new leader's `Absentees::note_fault` sets it to 1.4 s before the *newest* judged report of any
dossier. The vehicles that stayed with the quorum have gone on being judged, so those that were cut off over 1.4 s ago are taken to have stopped before the fault. The new
leader does know that the member's lease is running, and marks its scenes for it. Any new epoch should do the same: a new map or model, a hand-back, or a slow disk.

**Fix.** Each round saves the instant from which silent vehicles count as cut off, while a fault lasts, and the next leader starts from it. It never lies over 11.5 s before the newest report, by when
such a dossier would have been sent home. Vehicles that were already overdue count from the takeover's first frame.

**Tests.** `NorWhenTheLeaderChangesLongAfterTheyWereCutOff` in tests/region/doubt_test.cpp. The tester's script passes with SIGTERM, SIGKILL and a drain.
