# XV1: `diagnose` calls right velocities a fault when ids are not tracks

Found by an independent tester.

- **Promise:** an object's `id` "is a hint, and may change. A negative one means none". `diagnose` names a fault only by the check that names its cause.
- **How it shows:** 30 honest vehicles with right velocities number their objects by their places in a list that is sorted by distance. Or they give every object the id 0,
  or -1.0, as a table library saves a column with gaps. `diagnose` says of vehicle after vehicle that its object velocities "are 0.0 times what the positions show. Send metres a second", and exits with 1.
  `replay` fuses the same file as well as the original, and flags nobody.
- **How often:** every time.
- **Control:** with the id -1, or none, it finds no fault.
- **Cause,** from reading: `same_object` in src/tools/diagnosis/motion.cpp takes the first earlier object with an equal id for the same one, however far away it is and however many have that id.
  The jumps count as speed. For -1.0, see also [XV5](XV5-a-shared-id-joins-parked-cars.md).
- **Fix:** `diagnose` tests each sender's ids. If over 3% of them are shared within a list, or leap further in three reports than hard braking explains, it follows that sender's objects by their places.
- **Test:** `test_ids_that_are_no_tracks_do_not_make_right_velocities_a_fault` in tests/live/test_diagnose.py.
