# EL1: reports that come in bunches are judged with no witnesses

Found by CI, when `test_starved_vehicles_and_nodes_cost_only_time[vehicles]` saw a hider keep its weight for 3.6 s.

**How it showed.** The test pauses `drive`, so every vehicle's reports arrive together, 200 to 500 ms apart. With the pauses scaled by 0.5 to 1.2, on a busy machine, 4 of 48 runs had a liar that took over 3 s.
A cell that stalls does the same to real vehicles.

**Cause.** A vote expires 260 ms after it arrived. The first reports of a bunch therefore met no votes, and nor did any that was ahead of the next region's views. A trace of each judged report showed a hider's run
standing still for 1.2 s, and an inventor's strength falling from 1.8 to 0.8, while scenes between the bunches gave them and their witnesses weight. A liar that is first in every bunch was never caught.

**Fix.** `Voters::prepare_for`. A report that is over 50 ms late, and the rest of its bunch, is also judged by the votes that expired since its sender was last heard, if they are no older than a slow sender's may be.
They are out again before any scene or commit. A late neighbour's votes are left out, since their senders may have been flagged meanwhile.

Two other designs were set aside on paper. Letting votes stand for as long as arrivals are apart keeps old evidence in scenes. Crediting the unwitnessed time later needs one witnessed report, which the first in each bunch never has.

**Cost.** After a stall, a region counts its expired votes again, at most once between two frames.

**Tests.** `Bunches` in tests/region/bunches_test.cpp: six of its cases failed without the fix. The live test is unchanged. In 30 runs with the pauses scaled by 0.9 to 1.3, the slowest of 240 liars took 2.7 s.
