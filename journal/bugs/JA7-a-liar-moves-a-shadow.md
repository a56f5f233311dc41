# JA7: one liar moves a van's shadow

Found by a review of 0.6.0.

**How it showed.** A liar listed a van 2.3 m out of its lane. The honest car behind it was flagged for a truck that the van hid, or a real person was refuted. Moved onto an honest car, the van took that car's weight (NA6).

**Cause.** With one other witness, a box cast its shadow from that one's place alone.

**Fix.** A box that the judged vehicle lists, and only one other sees, stands where the vehicle itself puts it. Its largest box still casts a shadow from the other's place.

**Test.** `test_a_liar_that_moves_a_van_does_not_move_its_shadow_for_the_car_behind` in tests/live/test_able_deniers.py.
