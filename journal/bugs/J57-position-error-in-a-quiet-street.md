# J57: an error of position that is owned up to gets a car flagged

Found by a tester of 0.4.0.

**How it showed.** It was 4 m out with a sigma of 5 m, and was blamed for moving its two neighbours.

**Cause.** Losing a position took four sightings astray, each within 10 m of its object, and the report's sigma was not read.

**Fix.** A report whose sigma is over its profile's greatest is lost if one shift of up to three sigmas puts at least two of its sightings on witnessed objects, and
more than lie on them as it was sent. A large sigma alone excuses nothing, and the lost time counts as any other does.

**Test.** `test_a_position_error_in_a_quiet_street` and `test_a_hider_that_owns_to_a_poor_position_is_judged_while_it_fits` in `tests/live/test_sight.py`.
