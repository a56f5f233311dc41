# SE3: a car whose first fixes were far out has no weight once they are true

Found by a tester of FA9's fix. It was a regression: the program from before that fix passes.

**Promise.** An honest vehicle keeps its weight.

**How it showed.** Its first second was 48 to 60 m out, and said so. Parked, it then had no weight for the whole run of 20 s, even beside another car. Driving, it had none for 8 s or more.

**Cause, from reading.** A poor fix never replaces `bearings.position`. If the way back is a leap by less than three sigmas, every true report is a poor fix beside the wrong place.

**Fix.** The dossier's place follows every report again, and a poor fix takes no weight.

**Test.** `test_a_car_whose_first_fixes_were_far_out_regains_its_weight` in tests/live/test_open_sparing_fixes.py.
