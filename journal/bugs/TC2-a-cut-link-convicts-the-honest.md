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

**Fix.** `Neighbours::without_votes` names each neighbour whose last batch is over 100 ms old, or whose stamps' lease has run out, and for 140 ms after
that lease is renewed. `trust::Doubt` covers what that neighbour's vehicles [could see](RJ7-doubt-ends-at-90-m.md). There nothing
is refuted, and a finding counts only towards a run that all the witnesses had upheld. Otherwise its time is set aside, and counts if they uphold it later.

**Cost.** A lone liar that begins in that strip during a cut is not caught until the neighbour is back, however many witnesses are left. The region can't tell three honest vehicles
and a liar from three hiders and an honest vehicle whose seconders it does not hear.

**What was tried.**

- The mark on scenes is the wrong signal. It also stands for seconds after a crash, when all the neighbour's witnesses are in fact voting.
- Doubting a neighbour's new leader for its first 250 ms made a power cut add 0.6 s to a catch, where the promise is 0.5 s.
- Dropping every finding in doubt let the hiders go free after the cut, since their runs no longer began with a vanishing.
- Freezing every run in doubt made short cuts delay a catch to 3.3 s, in tests/live/test_continuity.py.
- Measuring from the neighbour's roads left out witnesses in its yards. `NorDoTheyWhereTheSecondersStandFarFromTheirRoad` showed it.

The time that was set aside was at first not stored, so a takeover or a handoff lost it. That cost a catch up to 0.6 s in `test_leaders_die_while_every_node_has_half_the_processor_that_it_needs`,
which failed in 1 run of 6. It is now part of the dossier (`SoIsOneWhoseLeaderChangesBeforeTheWitnessesAreBack`).

**Tests.** `DoubtTest` in tests/region/doubt_test.cpp, and `test_a_cut_link_does_not_get_an_honest_vehicle_flagged` in tests/live/test_cut_neighbours.py.
