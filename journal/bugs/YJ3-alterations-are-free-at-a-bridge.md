# YJ3: at a bridge, a liar can call a truck a person

Found by an independent tester, with `replay`.

**The promise.** A single-object liar is down-weighted within 3 s, while two independent honest vehicles see the object clearly.

**How it showed.** A truck stands on a road where the map has a bridge over it. The liar lists a pedestrian in its place, and is never flagged. Nor is one that calls a person a car there,
or that leaves out the heading and shrinks the truck or gives it a false velocity. 0.4.0 catches each in 2.6 to 3.2 s, and so does this code with no bridge on the map.

**Cause.** The fix of J15. `find_alterations` finds nothing if `may_be_stacked`, which the liar's own class or missing heading decides. `find_moves` has by then paired the
sighting with the missed truck, and with no finding it drops both the miss and the lone sighting.

**Fix.** The sender's class and heading no longer settle it. A sighting is judged against an object if two of the object's witnesses stand on the sender's level, or if it went to
a track that the witnesses' headings put on that level. It is excused if another vehicle sees it as an object of its own, or if its track is seen from two levels and they don't settle it.
A plainly wrong sighting that is excused no longer cancels the miss. A person who is called a car is caught in 3.2 s, as with no bridge and as in 0.4.0.

**Cost.** A difference found where the map has two levels takes a pass over the region's voters. A vehicle that alone sees something on the other level, right above an object
that it misses and two on its own level see, can be blamed, as in 0.4.0.

**Test.** `test_a_bridge_excuses_no_lie_about_what_is_under_it` in `tests/live/test_matching.py`, and `test_a_hider_that_calls_a_truck_a_person_under_a_bridge` in
`tests/live/test_open_judge_regressions.py`.
