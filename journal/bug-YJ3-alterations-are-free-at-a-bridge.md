# YJ3: at a bridge, a liar can call a truck a person

Found by an independent tester, with `replay`.

**The promise.** A single-object liar is down-weighted within 3 s, while two independent honest vehicles see the object clearly.

**How it showed.** A truck stands on a road where the map has a bridge over it. The liar lists a pedestrian in its place, and is never flagged. Nor is one that calls a person a car there,
or that leaves out the heading and shrinks the truck or gives it a false velocity. 0.4.0 catches each in 2.6 to 3.2 s, and so does this code with no bridge on the map.

**Cause.** The fix of J15. `find_alterations` finds nothing if `may_be_stacked`, which the liar's own class or missing heading decides. `find_moves` has by then paired the
sighting with the missed truck, and with no finding it drops both the miss and the lone sighting.

**Fix.** None yet.

**Test.** `test_a_hider_that_calls_a_truck_a_person_under_a_bridge` in `tests/live/test_open_judge_regressions.py`, expected to fail.
