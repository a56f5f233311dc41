# BK3: a liar that lists a person as a car is caught in 3.2 s

Found by [a review of changed tests](../tests-changed-since-0.4.md).

**How it shows.** Three exact witnesses see a person, and a fourth vehicle lists a car in her place. It is caught after 3.22 s, where 3 s is promised.
A test of lies under a bridge had been changed to allow whatever time the same lie takes with no bridge, and so passed.

**Cause.** The built-in limit for a false class of a person or rider was 3.2 s, longer than the promise.

**Fix.** It is 2.75 s. No honest vehicle was accused of an altered person before or after.

**Test.** `test_a_person_who_is_called_a_car_is_caught_in_time` in tests/live/test_matching.py, and the test under a bridge asks 3 s again.
