# A cut link gives a liar its trust back while it goes on lying

Found by a tester of 0.4.0.

**The promise.** No failure ever raises a vehicle's trust. A liar's trust is never higher than it would be with the same reports and no
fault, apart from the rounds that the fault delays.

**How it showed.** Five nodes lead two regions. A parked vehicle invents a pedestrian just over the boundary, in clear view of four vehicles of
the next region. After 1.7 s, with its trust at 0.5, the one link between the two leaders is cut. Both regions keep their quorums. The lie
goes on, and the liar's trust climbs to 0.6, 0.7, 0.8 and, 7 s into the cut, 0.9. It is never flagged. It showed in 4 runs of 4. The test cuts 0.3 s sooner.

The same goes for a flag. In one run the link was cut 2 s after the flag, and the lie went on. After 50 s of that the dossier had no pair, the flag was not held,
and `work_off_in_s` had fallen from 600 to 565. No cut was kept up until the flag ended.

**Control.** With no cut the same reports get it flagged 2.6 s into the lie, its trust stays at 0.2, and the flag is held after 10 s of the lie.

**Cause,** from reading the code. The judge is not told that the region is missing a neighbour's views. It takes the silence of the witnesses to mean that
none can look. `Update::follow` (trust/pairs.cpp) then drains the pair's sum and ends its run, and `update_trust` (trust/judge.cpp) raises trust for
agreement on other objects. `work_off` reads the same run.

**Fix.** See [the honest vehicle's case](TC2-a-cut-link-convicts-the-honest.md) for the mechanism. A pair whose object is in doubt follows it and
keeps its evidence. A vehicle that could see into the doubt earns no trust, drains no sum and works off no flag.

**Tests.** `DoubtTest` in tests/region/doubt_test.cpp, and `test_a_cut_link_does_not_raise_the_trust_of_a_liar_that_goes_on_lying` in
tests/live/test_cut_neighbours.py.
