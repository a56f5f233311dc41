# XC2: when a thinned sender crosses a boundary, what it sees behind it drops out of unmarked scenes

Found by an independent tester.

**The promise.** An object with too few witnesses is never silently dropped, and thinned lists and senders at 1 to 5 Hz are understood.
A sighting in a thinned list stands until ETSI's CPM rules would demand it again.

**How it showed.** A thinned sender with a range of 200 m drives into the next region at 8 m/s. It lists each of ten parked cars once a second, and they are 85 to 140 m behind it by then. For most of
a second, fresh and unmarked scenes of the cars' own segment lack some of them. There is no fault. It showed in every run.

**Control.** No scene lacks a car if the sender does not reach the boundary, or if it lists every car in every report.

**Cause,** from reading the code. The new region has the sender's standing sightings only from views, and `write_view` leaves out what is beyond its tracked area, 80 m from its roads. So `add_standing_sightings` there
carries on only the near ones. Its first view then replaces the whole vote in the old region, through `Tracker::locate_aligned`, and the far objects have no reporter until they are listed again. A handoff notes no gap.

**Fix.** A view says whether its sender is thinned, and the region that gets it carries on the standing sightings that it leaves out, by the same rules. If no view comes, a thinned sender's sightings stand for 1.1 s.

**Test.** `test_what_a_thinned_list_leaves_out_stays_when_it_crosses_a_boundary` in tests/live/test_thinned_senders.py.
