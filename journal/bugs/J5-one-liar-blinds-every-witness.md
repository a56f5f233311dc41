# J5: one liar blinds every witness

Found by a tester of 0.4.0.

**How it showed.** A liar listed a box over each car's sensor before they had weight, or before a takeover. All kept null trust, so nothing was verified and nobody was judged.

**Cause.** Anyone's box blinded a vehicle that shared under four sightings with witnesses, and there could be no witnesses.

**Fix.** A box blinds a vehicle only if the vehicle lists it itself, or two witnesses see it and none of its shape is hearsay.
We first dropped the vehicle's own word too. On flatland, whose vehicles drive through each other, 9.3% were then accused, and not 3.1%.

**Test.** `test_boxes_that_one_vehicle_puts_over_the_others_sensors_blind_nobody` and `test_one_vehicle_cannot_swing_a_real_box_over_anothers_sensor` in `tests/live/test_doubt.py`.
