# J53: a fast car with no velocity is shown as a trail of standing cars

Found by a tester of 0.4.0.

**How it showed.** One sender at 5 Hz listed a car at 72 km/h with no velocity. Scenes showed 19 standing cars in 3.5 s.

**Cause.** Each sighting fell outside the last one's gate, so no track had the two sightings that a velocity needs.

**Fix.** `follow_strays` joins a sighting to its sender's first sighting of the same id, if that one's track was left without any. The step gives the velocity.

**Test.** `test_a_fast_car_with_no_velocity_is_shown_moving` in `tests/live/test_doubt.py`.

**With no ids,** joining two sightings by nearness caused RJ1, and was undone. `follow_by_line` needs three first sightings at a steady pace along a line, where nothing had been standing,
and none of the three may line up in another way. At 1 Hz that still verified a false speed for a platoon 20 m apart, so it is used only from 2 Hz up.

At 1 Hz it is used only if the three are the only first sightings in their lane.

**A witness was accused** when a platoon was in view as four senders at 2 Hz began. The others' first sightings were half a second old and had no velocity, so they stood 7 m behind their cars, and it was blamed for
missing them there. A track with no velocity whose place has grown unsure by 1.5 m is now no evidence against those that no longer list it there (`may_have_moved_on`). The tests are in `tests/live/test_motion.py`.

**What no tracker can fix.** Cars 20 m apart that are listed once a second give the same reports at 14 and at 34 m/s (`tests/live/test_identical_recordings.py`). Such a platoon is still shown standing.

**Not verified, though.** A second reader found that the argument excuses a wrong speed, and not a wrong status. Three first sightings at one instant made a standing car that was verified for a second, while the real one drove on.
A vehicle is now not verified while its velocity is unsure by over 1 m/s and no two witnesses bear one out. Four senders watched platoons at 14 m/s, in six runs for each row. These are the verified objects that were over 4 m/s wrong:

| rate, and spacing | before | after |
| --- | --- | --- |
| 2 Hz, 11 m | 1,718 of 5,050 | 0 of 3,332 |
| 2 Hz, 20 or 33 m | 432 of 5,595 | 0 of 5,163 |
| 1 Hz, 20 or 33 m | 2,055 of 2,055 | 0 of 0 |
| 1 Hz, 11 m | 4,728 of 4,728 | 4,426 of 4,426 |

**The cost** is that a standing vehicle that all list with no velocity is verified one report later.

**Still open.** In the last row each car comes to 3 m past where the one ahead was, so the platoon's middle is a queue at 3 m/s. At a spacing of 14 m it is a row of parked cars, and those must be verified.
`test_a_car_of_a_platoon_is_verified_only_at_its_own_speed` and `test_a_platoon_with_no_ids_is_shown_moving` in tests/live/test_motion.py each have a case that is expected to fail.
