# XC4: a cut-off follower gets an honest vehicle flagged, a phantom verified, and a liar's trust raised

Found by an independent tester. It is [TC1](bug-TC1-a-cut-link-restores-a-liars-trust.md), [TC2](bug-TC2-a-cut-link-convicts-the-honest.md) and
[RJ6](bug-RJ6-a-cut-link-verifies-a-phantom.md) again, inside one region.

**The promise.** No failure ever raises a vehicle's trust, and no fault gets an honest vehicle flagged. Cutting a node off may delay answers, but never makes one wrong.

**How it showed.** Three nodes serve one region. A follower is cut off with some of the vehicles, and answers them alone. The leader keeps its quorum. Each of these showed in every run.

- A liar at 0.5 goes on inventing a pedestrian, whose deniers are with the follower. Its trust is back at 0.9 within 7 s, and it is never flagged.
- A real pedestrian comes, whom five honest vehicles see and two others hide. Four of the five are with the follower. She is `refuted`, and after 2.5 s the fifth is flagged for a phantom.
- Three vehicles invent a pedestrian, whose five deniers are with the follower. She is `verified`.

The scenes are not degraded. For 8 s they are marked truncated, which says only that objects may be missing. The flag outlasts the cut.

**Control.** With no cut the liar is flagged, the real pedestrian is verified and no honest vehicle is accused, and the phantom is never verified.

**Cause,** from reading the code. `trust::Doubt` is fed only by `Neighbours::without_votes`. When a member may be answering the region's own vehicles, `Leadership::watch_members` calls `Region::note_rival`,
which marks scenes and keeps tracks alive, but puts nothing in doubt. The same should hold at the neighbours, since this leader's batches still carry votes, and for witnesses whose reports are dropped in overload.

**Fix:** none yet.

**Tests.** The three `test_a_cut_off_follower_...` tests in tests/live/test_open_cut_witnesses.py, expected to fail.
