# RJ7: a cut link still convicts the honest, 100 m from the boundary

Found by a tester of the fixes. 0.4.0 has it too. It is what is left of TC2.

**The promise.** No fault gets an honest vehicle flagged. Colluders can deceive only where they outnumber the honest witnesses.

**How it showed.** The link between two regions' leaders is cut. Four vehicles with a range of 150 m then set out beyond the boundary, and see a pedestrian who is 100 m
short of it. One honest vehicle near her sees her too, and two others hide her. She is `refuted`, in 3 runs of 3. One run was long enough for a flag, and the honest
vehicle was flagged 21 s into the lie.

**Control.** With no cut she is verified, and nobody is flagged.

**Cause,** from reading the code. `Neighbours` allows for sensors of 300 m that set out beyond a cut, and marks the scenes. `Doubt` allows for 80 m, until a longer sighting
has been borne out at this leader. It can't learn of one across the cut, and a new leader starts again from 80 m.

**Fix:** none yet.

**Test.** `test_a_cut_link_does_not_get_a_person_refuted_whom_far_sensors_see` in tests/live/test_open_judge_fixes.py.
