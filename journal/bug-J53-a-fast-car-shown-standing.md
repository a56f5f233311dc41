# J53: a fast car with no velocity is shown as a trail of standing cars

Found by a tester of 0.4.0.

**How it showed.** One sender at 5 Hz listed a car at 72 km/h with no velocity. Scenes showed 19 standing cars in 3.5 s.

**Cause.** Each sighting fell outside the last one's gate, so no track had the two sightings that a velocity needs.

**Fix.** `follow_strays` joins a sighting to its sender's first sighting of the same id, if that one's track was left without any. The step gives the velocity.

**Test.** `test_a_fast_car_with_no_velocity_is_shown_moving` in `tests/live/test_doubt.py`.

**With no ids,** joining two sightings by nearness caused RJ1, and was undone. `follow_by_line` needs three first sightings at a steady pace along a line, where nothing had been standing,
and none of the three may line up in another way. At 1 Hz that still verified a false speed for a platoon 20 m apart, so it is used only from 2 Hz up.

**Still open.** At 1 Hz such a car is shown standing. If a platoon is already in view when four senders at 2 Hz begin, one of them is accused, as it was before this fix.
Those cases of `test_a_platoon_with_no_ids_is_not_verified_at_a_false_speed` in tests/live/test_motion.py are expected to fail.
