# GH1: two honest vehicles that share a slow drift are both accused

Found as a lead in a review of the judge, and repeated with `replay`.

**How it showed.** Two of five or seven standing cars drifted 6 m north in 20 s, as receivers under one façade may. Both were flagged for phantoms and moved cars. One car with the same drift only lost its weight.

**Cause.** A position is lost when four sightings lie on nothing. Each of the two seconded the other's, so none did.

**Fix.** A report with under four sightings on witnessed objects is also lost if witnesses see a vehicle within 10 m that it lacks, and the shift from its own place to that one puts sightings on four objects that it lacks. Those must be 70% of its sightings, since a queue gives four by chance. A vehicle that another says is covered is exempt: three in one heap on flatland were otherwise down-weighted as lost.

**Tried first.** Any shift that put most of its seconded sightings on witnessed objects. Queues are regular, and vehicles in a heap list one object many times. On 80 drives of flatland 13 honest vehicles were down-weighted as lost.

**Test.** `test_two_vehicles_that_drift_off_together_are_lost_and_not_accused` in `tests/live/test_sight.py`, and `tests/trust/bearings_test.cpp`.
