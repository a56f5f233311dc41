# XC1: in a crowd, unmarked scenes lose what a thinned sender sees

Found by an independent tester.

**The promise.** An object with too few witnesses is never silently dropped, and thinned lists and senders at 1 to 5 Hz are understood.
A scene that may lack objects because of load is marked truncated.

**How it showed.** A thinned sender lists each of ten parked cars once a second. 200 other vehicles of its region report at the same instants, to one-core nodes, with no fault.
The leader left 39 of 28,140 reports unjudged and dropped none, and a car was missing from fresh, unmarked scenes for 0.8 s. With 260 vehicles and a node that stalls for 50 ms at a time,
cars are missing in every run.

**Control.** With the same stalls and no crowd, or with the 200 vehicles' reports spread so that all are judged, no scene lacks a car.

**Cause,** from reading the code. `Region::fuse` only shows a report that has been queued for 20 ms, or 3 ms in a crowd, on the ground that the next will be judged. A thinned list's next report
does not list the same objects. `Tracker::show` casts no vote, so `add_standing_sightings` has nothing new to carry on, and the old sighting runs out. No gap is noted, since nothing was dropped.
Neighbours treat the view in the same way. The judge then sees a miss as well, as for the lost report of [J51](J51-thinned-list-on-a-lossy-link.md).

**Fix.** A thinned sender's report is always judged. One that can only be shown, because a later one came first, keeps its objects in scenes until they are due again.

**Cost.** A lane that is behind saves nothing on thinned senders.

**Test.** `test_what_a_thinned_list_leaves_out_stays_in_a_crowd` in tests/live/test_thinned_senders.py.
