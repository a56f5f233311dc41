# XC4: a cut-off follower gets an honest vehicle flagged, a phantom verified, and a liar's trust raised

Found by an independent tester. It is [TC1](TC1-a-cut-link-restores-a-liars-trust.md), [TC2](TC2-a-cut-link-convicts-the-honest.md) and
[RJ6](RJ6-a-cut-link-verifies-a-phantom.md) again, inside one region.

**The promise.** No failure ever raises a vehicle's trust, and no fault gets an honest vehicle flagged. Cutting a node off may delay answers, but never makes one wrong.

**How it showed.** Three nodes serve one region. A follower is cut off with some of the vehicles, and answers them alone. The leader keeps its quorum. Each of these showed in every run.

- A liar at 0.5 goes on inventing a pedestrian, whose deniers are with the follower. Its trust is back at 0.9 within 7 s, and it is never flagged.
- A real pedestrian comes, whom five honest vehicles see and two others hide. Four of the five are with the follower. She is `refuted`, and after 2.5 s the fifth is flagged for a phantom.
- Three vehicles invent a pedestrian, whose five deniers are with the follower. She is `verified`.

The scenes are not degraded. For 8 s they are marked truncated, which says only that objects may be missing. The flag outlasts the cut.

**Control.** With no cut the liar is flagged, the real pedestrian is verified and no honest vehicle is accused, and the phantom is never verified.

**Cause,** from reading the code. `trust::Doubt` is fed only by `Neighbours::without_votes`. When a member may be answering the region's own vehicles, `Leadership::watch_members` calls `Region::note_rival`,
which marks scenes and keeps tracks alive, but puts nothing in doubt. The same should hold at the neighbours, since this leader's batches still carry votes, and for witnesses whose reports are dropped in overload.

**Fix.** `Absentees` (region/absentees.h) finds the region's own vehicles that were reporting when a member fell silent or a takeover came, and have no vote now. A disc round each one's last place grows by 20 m a second.
What [enough of them](YC2-a-parking-car-stops-the-judge.md) could see from there is in doubt, here and at the neighbours, until they are heard again or for 2.35 s after the member's lease has run out.

**Why not the whole region.** A dead follower looks like one that is cut off. Each crash would then stop all verifying and catching in several regions for 8 s. In a crash the vehicles go on reporting, so none is absent.

**Limits.** A vehicle that sets out beside the follower during the cut, or that stays cut off after its lease, is like one with no radio. Shed reports put nothing in doubt: a lane in overload serves its vehicles in turn, and doubt would end its judging.

**Cost.** A vehicle that stops for good during a fault leaves doubt round its place for up to 10 s.

**Tests.** `OwnWitnessesTest` in tests/region/doubt_test.cpp, and the three `test_a_cut_off_follower_...` tests in tests/live/test_cut_witnesses.py.
