# J39: a flagged liar turns a verified bus

Found by a tester of 0.4.0.

**How it showed.** Four honest cars gave no heading for a bus, and the scene took that of a flagged liar.

**Cause.** A track's heading was the mean of all that were given, whoever gave them.

**Fix.** Nobody without weight turns what a witness sees, and no one witness turns what three others see. A box or heading that came from vehicles without weight goes when a witness comes.

**Test.** `test_one_vehicle_cannot_turn_a_verified_bus` and `test_what_a_flagged_vehicle_said_of_a_box_goes_once_witnesses_see_it` in `tests/live/test_doubt.py`.
