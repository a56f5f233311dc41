# J57: an error of position that is owned up to gets a car flagged

Found by a tester of 0.4.0.

**How it showed.** It was 4 m out with a sigma of 5 m, and was blamed for moving its two neighbours.

**Cause, from reading.** Losing a position takes four sightings astray, and the report's sigma is not read.

**Fix.** None yet.

**Test.** `test_a_position_error_in_a_quiet_street` in `tests/live/test_open_honest.py`, expected to fail.
