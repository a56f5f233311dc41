# PJ1: one vehicle whose position jumps is flagged, and not taken for lost

Found by a tester of the judge's last fixes. It is new with the fix of [NJ5](NJ5-a-few-that-came-first-get-the-majority-flagged.md), and needs no fault of a node.

**Promise.** A vehicle whose report misfits as a whole has `null` trust until it fits (T27), and honest vehicles are not flagged (B10).

**How it showed.** The position of one honest vehicle of eight jumps by 4 m. It is flagged for altered objects 3.2 s later, on three nodes and in `replay`. So is one of four in a queue, 2.3 s after a jump of 3.5 m. Few layouts do it: three of 1,000 random ones.

**Controls.** Nobody is flagged without the jump, or by the program from before the fix.

**Cause.** `is_of_the_majority` in src/service/trust/bearings.cpp took a sighting as backed even if the other side saw it too. A vehicle whose shifted sightings still matched most tracks thus prevailed alone, and was judged.

**To repeat.** Stand eight cars on a ring of 15 to 30 m among some other objects, each listing all the rest at 10 Hz with noise of 0.1 m. From 4 s, add the offset to one's position. Try many layouts.

**An older case.** In a dense queue of two or three lanes, a vehicle that is 2 to 9 m out, or turned by 4 to 18 degrees, is often down-weighted by the earlier program too. That was so in about a third of 300 queues, in `replay`.

**Fix.** A sighting that two witnesses see is backed only if some that list it have no weight, and a witness misses it. The tester's cases pass.

**Left open then,** and since ended by [one search for a shift](../one-search-for-a-shift.md). The older case. No fix was tried.

**Tests.** `test_one_vehicle_whose_position_jumps_is_no_majority` in tests/live/test_drifts_and_old_phantoms.py, which failed without the fix. `test_nor_is_it_flagged_if_it_jumps_by_a_lane` is expected to fail.
