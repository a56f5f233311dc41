# YC1: with no fault, slow witnesses across a boundary let a phantom be verified and a lone liar go free

Found by an independent tester. 0.4.0 has it too. It is [XC5](bug-XC5-a-handover-outvotes-slow-witnesses.md) with a boundary in place of the handover.

**The promise.** Senders at 1 to 5 Hz are understood. Colluders can deceive only where they outnumber the honest witnesses. A steady liar is caught within 3 s while two honest
vehicles with weight see the place clearly.

**How it showed.** Five honest vehicles stand just beyond a boundary, and report once a second. There is no fault. Each of these showed in every run.

- Three vehicles on this side invent a pedestrian in their clear view. She is `verified` for 0.6 s of every second, in fresh and unmarked scenes of her own segment, and nobody is caught. At 2 Hz she is verified for 0.1 s of each half second.
- One vehicle invents her. After 15 s it has not been caught.
- Two vehicles hide a real pedestrian whom six see. She is never verified.

In those runs the five reported at the same instants. In one run with their reports 0.1 s apart, the phantom was verified for 2 s.

**Control.** With the same reports and one region, she is never verified, the lone liar is caught in 2.6 s, and the real pedestrian is verified throughout. At 5 Hz the boundary verifies nothing.

**Cause,** from reading the code. `Region::fuse_view` ends a neighbour's vote with the lease of the batch that brought it (`Engine::expire_by`), at most 295 ms after that region's last commit.
Later batches renew `Neighbour::votes_until` and not the votes, so a witness at 1 Hz has a say for under a third of the time. Nothing is in doubt meanwhile, since the batches are on time.

A fix must also cover a takeover and a healed cut. `kWitnessesBackWithin` ends the doubt after 140 ms, and the neighbour's slow witnesses may take a second to be heard.

**Tests.** The two tests of slow witnesses in tests/live/test_open_missing_votes.py.
