# J15: vehicles under a bridge are flagged for what stands on it

Found by a tester of 0.4.0.

**How it showed.** Those that listed a person under a waiting car were blamed for calling a car a person.

**Cause, from reading.** Only the survey of misses knows levels. The tracker joins both levels' sightings.

**Fix.** None yet.

**Test.** `test_a_person_under_a_car_on_a_bridge` in `tests/live/test_open_honest.py`, expected to fail.
