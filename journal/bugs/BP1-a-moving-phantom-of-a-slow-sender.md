# BP1: a slow sender's moving phantom with no velocity is never caught

Found while trying variants of [J53](J53-a-fast-car-shown-standing.md)'s fix, with `replay`.

**How it showed.** A liar that reports at 1 or 2 Hz, and gives no velocities, invents a car that drives at 6 or 12 m/s. It kept its weight for as long as it lied. A standing one was caught.

**Cause.** A phantom's pair moved at the claimed velocity, which was zero. Each sighting fell outside its gate and began a new run.

**Fix.** With no claimed velocity, the pair moves as the phantom's track does. It is caught one report later than a standing one: in 3.6 s at 2 Hz, and 7 s at 1 Hz.

J53's fix at first let nobody vote on a lone first sighting once it was stale, which delayed the catch of a standing phantom by one report. Others now vote on it, and its sender answers only if it lists it there again.

**Test.** `test_a_phantom_car_that_is_listed_twice_a_second_with_no_velocity` in `tests/live/test_lone_sightings.py`.
With the pair at the claimed velocity again, both of its moving cases fail, and the standing one passes.
