# YC1: with no fault, slow witnesses across a boundary let a phantom be verified and a lone liar go free

Found by an independent tester. 0.4.0 has it too. It is [XC5](XC5-a-handover-outvotes-slow-witnesses.md) with a boundary in place of the handover.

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

**Fix.** Each batch names the slow vehicles whose votes still stand at their holder, with their stamps. That gives their last views the batch's lease, up to their own interval.
A renewal says just what a stamp on a view says, so a flag still ends the old weight within 300 ms, whichever batches are lost. For 2.4 s after a takeover or a cut,
a renewal that finds no vote keeps the doubt going.

**Cost.** A batch carries an id and a stamp for each slow vehicle in reach. Beside slow witnesses, the doubt after a fault lasts up to 2.4 s longer.

**Newcomers and handoffs.** A witness at 1 Hz that was new to a region, or was handed off to it, still had no weight there for 0.7 s. The first's stamp was not yet committed when its view came, and the second's
last holder had stopped renewing it. Now a renewal gives weight to a view that lacked only the commit, and a new holder renews the votes that it takes over, for itself and for its neighbours.
Letting a renewal restore any lapsed vote was tried first. On a slow link it made witnesses count for moments in which they should be missing, and a phantom was verified.

**Tests.** tests/region/slow_witnesses_test.cpp, and the two tests of slow witnesses in tests/live/test_missing_votes.py.
