# RJ6: a cut link gets a phantom verified

Found by a tester of the fixes. 0.4.0 has it too. It is the mirror of TC2.

**The promise.** Cutting a node off may delay answers, but never makes one wrong. Colluders can deceive only where they outnumber the honest witnesses.

**How it showed.** Five nodes lead two regions, and the link between the two leaders is cut. Three vehicles invent a pedestrian at the boundary, in clear view of five honest
ones beyond it. The first region's scenes call her `verified`. They are marked truncated, which says only that objects may be missing. It showed in 3 runs of 3.

**Control.** With no cut she is refuted or unverified, and never verified.

**Cause,** from reading the code. `Engine::cut` turns `refuted` into `unverified` where witnesses are missing, and leaves `verified` as it is, though the same minority decides it.

**Fix.** An object is not verified where a missing vehicle could have denied it. No miss counts beyond `kLookRangeM`, so that is within 56 m of the missing region's
[served area](RJ7-doubt-ends-at-90-m.md).

**Cost.** Real objects in that strip are unverified during a cut, and for some tenths of a second in the neighbour's takeover.

**Tests.** `DoubtTest.ThreeLiarsDoNotVerifyAPhantomWhoseDeniersAreCutOff`, and `test_a_cut_link_does_not_get_a_phantom_verified` in tests/live/test_cut_neighbours.py.
