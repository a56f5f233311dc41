# RJ7: a cut link still convicts the honest, 100 m from the boundary

Found by a tester of the fixes. 0.4.0 has it too. It is what is left of TC2.

**The promise.** No fault gets an honest vehicle flagged. Colluders can deceive only where they outnumber the honest witnesses.

**How it showed.** The link between two regions' leaders is cut. Four vehicles with a range of 150 m then set out beyond the boundary, and see a pedestrian who is 100 m
short of it. One honest vehicle near her sees her too, and two others hide her. She is `refuted`, in 3 runs of 3. One run was long enough for a flag, and the honest
vehicle was flagged 21 s into the lie.

**Control.** With no cut she is verified, and nobody is flagged.

**Cause,** from reading the code. `Neighbours` allows for sensors of 300 m that set out beyond a cut, and marks the scenes. `Doubt` allows for 80 m, until a longer sighting
has been borne out at this leader. It can't learn of one across the cut, and a new leader starts again from 80 m.

**Fix.** `Doubt` learns nothing and guesses nothing. A missing vehicle stands in its region's served area (`City::served_area`), which is every place that the map can give to
that region. It sees as far as `Neighbours` listens, or as far as a report can reach if the neighbour has told of a longer sensor.

One distance for every lie would have freed all hiders within 300 m of a fault. But only a denial can clear a hider, and none counts beyond 56 m. So `Doubt::covers` takes the kind of lie.

**Cost.** A phantom or a moved object that begins within 300 m of the missing region is caught only once that is back, and vehicles there earn no trust. It was 90 m. For hiders it is now about 75 m.

**What was tried.** Stopping a pair's clock while its object might be seen only by the missing witnesses took away the time that a takeover gives back to a run. A liar whose leader changed every
0.7 s was then late. The clock now goes on, and the run only doesn't end.

**Tests.** `DoubtTest.NorDoTheyWhereLongSensorsSetOutBeyondTheCut`, and `test_a_cut_link_does_not_get_a_person_refuted_whom_far_sensors_see` in tests/live/test_cut_neighbours.py.
