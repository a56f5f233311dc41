# RJ4: a liar stays lost for free by misfitting in one report of four

Found by a tester of the fixes. 0.4.0 has it too. It is what is left of J42.

**The promise.** Over 15 s of lost position counts against a vehicle, and a liar can't trade its flag for `null` trust.

**How it showed.** A liar invents a pedestrian in every report. In every fourth it also lists nine parked cars 6 m out of place. It has `null` trust and no flag for
116 s, and 0.9 as soon as it stops. It shows in every run of `replay`.

**Control.** If every report misfits, it is down-weighted after 18 s. One in two takes 41 s and one in three 77 s. With one in five it is flagged for the phantom.

**Cause,** from reading the code. One misfit keeps a vehicle lost for 0.35 s, and `update_bearings` (trust/bearings.cpp) counts only the misfit's own 0.1 s. The three
reports that fit are not judged, since it is still lost, and they drain 0.06 s of that. So over 100 s of being lost count as about 10 s.

**Fix:** every report that leaves a vehicle lost counts as lost time, and only one that is not lost drains it.

**Test.** `test_a_liar_cannot_stay_lost_for_free_by_misfitting_now_and_then` in tests/live/test_open_judge_fixes.py.
