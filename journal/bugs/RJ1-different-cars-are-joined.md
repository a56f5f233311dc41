# RJ1: different cars are joined into one that moves

Found by a tester of the fixes. 0.4.0 does not have it: it came with [J53](J53-a-fast-car-shown-standing.md)'s fix.

**The promise.** Missing velocities and senders at 1 to 5 Hz are understood, and honest vehicles are not flagged.

**How it showed.** Nobody lies, and the lists have no velocities and no ids. Each case shows in every run of `replay`.

- One sensor at 10 Hz sees a row of parked cars, 5.5 m apart, and misses each in one report of ten. Parked cars are shown at up to 55 m/s. With three sensors that miss
  four in ten, a few of those are verified.
- Cars pass at 14 m/s, 20 m apart, and four vehicles list them once a second. Nine in ten of the cars shown drive backwards, and 139 entries of those are `verified`.
- The same, with the four reporting 0.3 s apart and not 0.1 s: 1,116 entries are `refuted`, against 19 in 0.4.0, and two honest vehicles are flagged for phantoms.

**Control.** With velocities nothing of this shows. With ids the platoon is right too. 0.4.0 shows standing cars, and flags nobody.

**Cause,** from reading the code. With no ids `follow_strays` (tracker/follow.cpp) joins any new sighting to the nearest first sighting within 8 m, and gives it that
step as a velocity. Nothing asks whether another joining is as likely, or waits for a third sighting. Regular traffic then bears the wrong velocity out.

**Fix:** sightings are joined only by the sender's id. That undoes part of J53's fix, which was the lesser bug.

**Tests.** `test_parked_cars_that_a_sensor_misses_now_and_then_are_shown_standing` and the two `test_a_platoon_...` tests in tests/live/test_open_judge_fixes.py.
