# NJ2: three people who stand together free the inventors of a person

Found by a tester of the judge's last fixes. The fix of [KJ7](KJ7-a-shared-drift-of-over-ten-metres.md) widened it from 10 m to 30 m.

**Promise.** A vehicle that invents one pedestrian is down-weighted within 3 s (B9), where honest witnesses outnumber colluders (A8).

**How it showed.** Three liars invent one person before seven honest witnesses. Three real people stand in a row, 0.85 m apart, 24 m from her and outside the liars' field of view.
The phantom is refuted, but the liars keep 0.9 for all 16 s, in two runs on three nodes. All else in their reports is exact.

**Controls.** They are flagged in 2.2 s by the program from before the fix, or with two real people. In `replay` they are flagged if the three are 35 m off.

**Cause,** from reading. `mended_by` in src/service/trust/bearings.cpp counts the lacked objects within 1 m of any shifted sighting. So the one phantom mends all three, and `may_be_shifted` excuses it.
Each sighting should mend one object at most. Nor does it ask whether the shift spoils the sightings that fit already, which here are nine.

**To repeat.** Put the liars at (-12, -6), (-12, 0) and (-12, 6), facing east with a `fov` of 100, and the witnesses on an arc of 14 m round (6, 0). The people are round (-2, 24). The phantom is at (0, 0) from 4 s.

**Fix.** Each sighting mends one object at most, and this excuse again takes a shift of up to 10 m. A longer one makes a vehicle lost if it mends most of the report, which is all that KJ7 needs.

**Test.** `test_a_knot_of_people_that_three_inventors_lack_does_not_excuse_their_phantom` in tests/live/test_drifts_and_old_phantoms.py, which failed without the fix. The tester's script passes.
