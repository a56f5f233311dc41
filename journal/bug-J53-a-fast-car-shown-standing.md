# J53: a fast car with no velocity is shown as a trail of standing cars

Found by a tester of 0.4.0.

**How it showed.** One sender at 5 Hz listed a car at 72 km/h with no velocity. Scenes showed 19 standing cars in 3.5 s.

**Cause.** Each sighting fell outside the last one's gate, so no track had the two sightings that a velocity needs.

**Fix.** `follow_strays` joins a sighting to its sender's first sighting of the same id, or with no ids the nearest within 8 m, if that one's track was left without any. The step gives the velocity.

**Test.** `test_a_fast_car_with_no_velocity_is_shown_moving` in `tests/live/test_doubt.py`.

**Open again for lists with no ids.** Joining sightings by nearness caused RJ1, and was undone. Those cases of the test are expected to fail.
