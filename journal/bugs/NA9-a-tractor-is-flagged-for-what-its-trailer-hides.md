# NA9: a tractor is flagged for a truck that its trailer hides

Found by a tester of the scenes, on 0.6.0.

**How it showed.** A tall trailer, bent by 45 degrees and within 1 m of the sensor, hides a truck that four others see. The tractor is flagged after 3.3 s. It is a regression.

**Control.** With a straight trailer, and the truck straight behind it, nobody is accused.

**Cause.** `clear_of_sensor` (trust/occluders.cpp) cuts the box back to 2 m from the sensor, which narrows its shadow.

**Fix.** A box that two witnesses have measured may come within 0.1 m of the sensor. Only a guessed one is still cut back by 2 m.

**Tests.** `test_a_tractor_is_not_flagged_for_a_truck_that_its_bent_trailer_hides` in `tests/live/test_open_harm_to_the_honest.py`.
