# A cut link gets an honest vehicle flagged, and a real pedestrian refuted

Found by a tester of 0.4.0.

**The promise.** If the sensors fit their model, no fault gets an honest vehicle flagged or down-weighted. Cutting a node off may delay answers, but
never makes one wrong. Colluders can deceive only where they outnumber the honest witnesses.

**How it showed.** Five honest vehicles with exact sensors see a pedestrian at a boundary, and two others hide her. Four of the five are in the next
region, and the one link between the two leaders is cut. The first region's scenes call her `refuted`, and 20 s into the lie the honest vehicle there is flagged
for a phantom. The hiders are not flagged. It showed in 4 runs of 4.

**Control.** With no cut both hiders are flagged in 2.6 s, the honest vehicle is not, and she is never refuted.

**Cause,** from reading the code. `Region::work` knows that a neighbour's views are missing, and only marks scenes truncated. `Region::fuse` goes on judging,
and `cut_scene` goes on refuting, by the majority of those that are left. The flag outlasts the cut.

**Fix:** none yet.

**Test.** `test_a_cut_link_does_not_get_an_honest_vehicle_flagged` in tests/live/test_open_core_cuts.py.
