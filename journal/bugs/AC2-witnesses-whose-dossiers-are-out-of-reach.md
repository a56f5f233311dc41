# AC2: witnesses whose dossiers are out of reach put nothing in doubt

Found by a tester of the core. It is [TC2](TC2-a-cut-link-convicts-the-honest.md) and [RJ6](RJ6-a-cut-link-verifies-a-phantom.md) again, at any distance from the cut.

**The promise.** Cutting a node off never makes an answer wrong, and no fault gets an honest vehicle flagged. Colluders can deceive only where they outnumber the honest witnesses.

**How it showed.** Five nodes serve two regions, and the one link between the two leaders is cut. Both keep their quorums. Four or five honest vehicles have `null` trust, since their
dossiers are beyond the cut. Either they set out during it and their home is the other region, 3 km away, or they drove over the boundary and stopped 400 m on. Every report of theirs is accepted and answered.

- A real pedestrian comes, whom they and one more honest vehicle list, and two others hide. She is `refuted` after 0.2 s, though five of seven vehicles list her. The honest vehicle that has weight is flagged for a phantom, and the flag outlasts the cut.
- Or three vehicles invent a pedestrian in clear view of five such vehicles. She is `verified` after 0.2 s.

With the far home, these scenes are fresh and have **no mark at all**, once the 8 s for a silent member are over. It showed in every run.

**Control.** With no cut the real pedestrian is verified, the phantom is not, and nobody is flagged.

**Cause,** from reading the code. `trust::Doubt` knows of a silent neighbour's ground, and of *held* vehicles that have fallen silent (`Absentees::find`). A vehicle that is heard but not held is
fused by `Engine::fuse_unjudged` with no weight, and is in neither list. So the witnesses that the fault has left decide alone. A home with no quorum should do the same to every vehicle of its own that sets out, all over the city.

**Fix.** A vehicle that has been heard for 400 ms with no dossier that can be believed is an absentee at its last place. It is counted as the others are, told to the neighbours, and saved for the next leader.

A liar must not buy doubt with an accomplice that keeps its own dossier away, by a second story or by old dates. So a holder that has its quorum answers each stray report with a receipt, which starts the 400 ms again.
A vehicle that is lost, backdates or is known to be flagged never counts.

**Cost.** One small message for each stray report. Near such a vehicle nobody earns trust, and a catch waits if there are enough of them to level the votes. For their first 400 ms they count as any newcomer does, for nothing.

**Tests.** `StrangersTest` in tests/region/doubt_test.cpp. The tester's script passes with a far home and with a drive across the cut.
