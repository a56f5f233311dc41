# JD3: a car that claims to be 40 m long hides the truck ahead

Found by a tester of the fixes. 0.6.0 does not have it, and the code at fault came with the fix for FA1.

**Promise.** A liar is caught within 3 s (promise 5).

**How it showed,** in `replay` and once on a running node. A car with a field of 120° gives its length as 40 m, and hides a truck 18 m ahead that it has listed for 5 s. Four witnesses face the truck, and don't see the car. No flag comes in 10 s.

**Control.** With its true length, it is caught in 2.2 s.

**Cause,** from reading the code. `Mounting` believes up to 40 m unless two witnesses see the body. `Survey::view_of` then leaves out all that is behind that front, though the vehicle's own sightings there disprove it.

**Fix.** The sensor is no farther forward than its confirmed sightings allow, and no vehicle is believed to be over 19 m long.

**Test.** `test_a_car_that_claims_to_be_long_answers_for_the_truck_ahead` in tests/live/test_open_verdict_fixes.py.
