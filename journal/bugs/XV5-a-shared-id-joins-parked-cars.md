# XV5: an id that is no track shows parked cars moving at 55 m/s

Found by an independent tester. It is what is left of [RJ1](RJ1-different-cars-are-joined.md).

- **Promise:** an object's `id` "is a hint, and may change. A negative one means none". Missing velocities are understood.
- **How it shows:** one sensor with no velocities sees a row of parked cars, and misses each in one report of ten. It gives every object the id -1.0, 0 or "", or numbers them by their
  places in its list. `replay` shows parked cars at up to 55 m/s, in 10 to 17 entries of 20 s. They are unverified.
- **How often:** every time.
- **Control:** with the id -1 the fastest is shown at about 1 m/s.
- **Causes,** from reading:
  - `read_detection` in src/common/records/report_reader.cpp knows a negative id only as a whole number. It hashes -1.0, which is how a table library saves -1 in a column with gaps, as it does "".
  - `may_follow` in src/service/tracker/follow.cpp joins two sightings by an equal id, even if many objects of one list have that id.
- **Fix.** An id joins two sightings only if one object has it in each list, and nothing had been standing in the first one's place. A sender whose id passes from one
  vehicle to another is not followed by its ids for 10 s. An empty id is none, and so is a negative one however it is written.
- **Tests.** `test_parked_cars_whose_ids_name_no_track_are_shown_standing` in tests/live/test_motion.py.
