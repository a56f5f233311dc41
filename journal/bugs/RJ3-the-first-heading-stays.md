# RJ3: a standing object keeps its first heading, whether that is a lie or a guess

Found by a tester of the fixes. 0.4.0 has the first case. The second came with [J39](J39-a-flagged-liar-turns-a-bus.md)'s fix.

**The promise.** Among three honest witnesses one vehicle can't change an object's heading, even if it speaks first.

**How it showed.** Both cases show in every run of `replay`.

- A liar lists a standing bus across the road, a second before four honest cars come that give no headings. The bus is verified across the road, and stays so after the
  liar has gone.
- Nobody lies. A bus stands across the road, and three cars list it with no heading. A fourth comes and gives the true one. The bus is verified along the road for
  good, so the lanes that it blocks look free. 0.4.0 shows it rightly.

**Control.** If the liar comes second, or the honest giver first, the heading is right.

**Cause,** from reading the code. `update_heading` (tracker/tracks.cpp) returns early when over three witnesses see an object and no two bear out a heading. That keeps
whatever was there. Only a heading from vehicles without weight is dropped. The two cases have the same reports but for their order, so the scene may have to say
that the heading is not known.

**Fix.** A heading that no two vehicles bore out goes once three witnesses have seen the object for 1.3 s and none gives one. So a liar's heading leaves with the liar.

**Still open** while the one giver stays. An honest giver and a liar then send the same reports, so no heading is right for both, and a scene can't say that a heading is unknown.
`tests/live/test_identical_recordings.py` has the two recordings.

A second reader agreed, and weighed two ways to say less. Leaving the bus unverified while one giver disputes its heading lets any one liar unverify a bus that four others see. It also leaves the same guess verified
where nobody gives a heading. A larger `sigma` would say that the place is unsure, which it is not. Neither was built. The cure is a scene that can say that a heading is unknown, which is a change of the wire format.

**Tests.** `test_a_liar_that_speaks_first_cannot_turn_a_verified_bus` in tests/live/test_open_judge_fixes.py. There,
`test_a_bus_across_the_road_is_shown_so_if_one_honest_vehicle_says_so` is expected to fail.
