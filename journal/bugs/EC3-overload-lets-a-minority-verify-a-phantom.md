# EC3: in overload, three liars get a phantom verified before five honest witnesses

Found by a tester of the core.

**The promise.** Colluders deceive only where they outnumber the honest witnesses, and a fault never makes an answer wrong.

**How it showed.** Regions meet at x = 640. Five honest vehicles are parked at x = 612 to 630 and three liars at 661 to 670, all with exact sensors at 10 Hz. The liars invent a pedestrian at (644, 11) for 6 s in every 9.
The western region also has 250 other vehicles, and a busy program takes most of its node's core, so that 10 to 70% of its reports are answered. Fresh scenes on both sides then show the phantom as `verified`,
for up to 0.5 s at a time, and again and again while it lasts: 4 to 12 scenes of the watched vehicles in each of 4 runs on one node. They are marked truncated, and not degraded. Once it was so with all eight in the overloaded region.
With five starved nodes an honest witness fell to 0.6 instead. With no busy program it is never verified.

**Cause,** from reading. A witness whose reports are being dropped loses its vote 160 ms after its next report was due, and is not counted as missing: `Absentees::add_silent` runs only after a takeover or a member's silence,
not after `has_shed_`. The region's batches still come on time, so its neighbour has no doubt either. The liars, whose region is not behind, keep all their votes.

**To repeat.** Set up the above, pin the node to one core at nice 13 to 18, start a busy loop on that core, and read a liar's scenes.

**Fix.** A drop counts as a fault, so a witness whose vote lapses is missing, here and next door. While reports are being dropped, a vote also stands for its sender's longest recent gap, as a slow sender's does.
Without that, so many were missing that a lone liar took 9.6 s to catch where 85% of the witnesses' reports were dropped. With it, that takes 2.4 s.

**Cost.** In overload, a vehicle that stops reporting is waited for as after a crash ([YC2](YC2-a-parking-car-stops-the-judge.md)).

**Tests.** tests/region/shed_witnesses_test.cpp.
